#!/usr/bin/env bash
# Boots Debian, with systemd and Docker, under QEMU, and runs guest.sh there. The machine has no network, so the
# test needs neither of the two here and touches nothing of ours. Its disk is made once, and kept in out/deployed.
set -euo pipefail
cd "$(dirname "$0")/../.."
out=$PWD/out/deployed

install_debian() {
	local root=$out/root mirror
	mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
	rm -rf "$root"
	debootstrap --variant=minbase --include=systemd-sysv,udev,dbus,linux-image-cloud-amd64,docker.io,apparmor,curl,jq bookworm "$root" "$mirror"
	echo '/dev/vdb /mnt ext4 ro' >"$root/etc/fstab"
	echo t1 >"$root/etc/hostname"
	cp "$root"/boot/vmlinuz-* "$out/kernel"
	cp "$root"/boot/initrd.img-* "$out/initrd"
	mke2fs -qF -t ext4 -d "$root" "$out/debian.new" 4G
	mv "$out/debian.new" "$out/debian.img"
	rm -rf "$root"
}

mkdir -p "$out"
test -e "$out/debian.img" || install_debian
rm -rf "$out/files"
mkdir "$out/files"
cp --parents -r .dockerignore bin/tenure deploy verify/deployed/guest.sh "$out/files"
mke2fs -qF -t ext4 -d "$out/files" "$out/files.img" 256M

timeout 15m qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 3G -nic none -nographic -no-reboot -snapshot \
	-drive "file=$out/debian.img,format=raw,if=virtio" -drive "file=$out/files.img,format=raw,if=virtio" \
	-kernel "$out/kernel" -initrd "$out/initrd" \
	-append 'root=/dev/vda rw console=ttyS0 quiet panic=-1 systemd.run=/mnt/verify/deployed/guest.sh systemd.run_success_action=poweroff systemd.run_failure_action=poweroff' \
	</dev/null | tee "$out/console.log"
grep -q 'every check passed' "$out/console.log"
