#!/bin/bash
# Starts three Tenure servers and three PostgreSQL nodes on this machine. Ctrl-C stops and removes them.
set -euo pipefail
here=$(dirname "$(realpath "$0")")

if [ "${1:-}" != --staged ]; then
	if ! [ -x /usr/lib/postgresql/15/bin/postgres ] || ! command -v jq >/dev/null; then
		echo "This needs Debian's packages: apt-get install postgresql-15 jq" >&2
		exit 1
	fi
	dir=$(mktemp -d -t tenure-postgres-XXXXXX)
	(cd "$here/../.." && go build -o "$dir/" ./cmd/tenure && go build -o "$dir/tenure-postgres" ./examples/postgres)
	cp "$here/run.sh" "$dir"
	as=()
	if [ "$(id -u)" = 0 ]; then # PostgreSQL refuses to run as root.
		chown -R postgres "$dir"
		as=(setpriv --reuid postgres --regid postgres --clear-groups)
	fi
	exec "${as[@]}" "$dir/run.sh" --staged
fi

cd "$here"
export PATH=$here:$PATH
nodes=()
finish() {
	trap '' INT TERM
	set +e
	kill "${nodes[@]}" 2>/dev/null && wait "${nodes[@]}"
	kill "$dev" && wait
	rm -rf "$here"
	for node in pg1 pg2 pg3; do rm -f "/dev/shm/tenure-postgres-$(printf %s "$here/$node" | sha256sum | cut -c-32)"; done
}
mkfifo dev.json
setsid tenure dev --json >dev.json & # In a session of its own, so that Ctrl-C leaves it until the nodes have gone.
dev=$!
trap finish EXIT
read -r cluster <dev.json
TENURE_SERVERS=$(jq -r '.servers | join(",")' <<<"$cluster")
export TENURE_SERVERS

port=${PORT:-15432}
addresses=("127.0.0.1:$port" "127.0.0.1:$((port + 1))" "127.0.0.1:$((port + 2))")
mkdir pg1
tenure-postgres init --dir pg1
cp -a pg1 pg2
cp -a pg1 pg3
for i in 0 1 2; do
	setsid tenure-postgres run --dir pg$((i + 1)) --node pg$((i + 1)) --address "${addresses[i]}" \
		--peers "${addresses[i - 1]},${addresses[i - 2]}" &
	nodes+=($!)
done

url="postgresql://postgres@$(IFS=,; echo "${addresses[*]}")/postgres?target_session_attrs=primary"
until psql -Xq "$url" -c 'create table if not exists notes (note text)' 2>/dev/null; do sleep 0.5; done
cat <<END

PostgreSQL is up, and the status page is at $(jq -r .status_page <<<"$cluster")/

  export TENURE_SERVERS=$TENURE_SERVERS PATH=$here:\$PATH
  psql '$url' -c "insert into notes values ('hello') returning inet_server_port()"
  tenure lease get postgres
  tenure lease move postgres pg2                        # A planned switchover.
  kill -9 \$(head -1 $here/pg2/data/postmaster.pid)     # An unplanned one.

END
wait
