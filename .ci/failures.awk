# Picks out of a lane's output what each failed test said first and last. If no Go test failed, it gives the lane's last lines.
# With `-v names=yes` it gives only the names of the failed tests, or else the first verdicts.

function keep(test, line) { said[test, ++lines[test]] = substr(line, 1, 300) }

function fail(test) {
	if (!(test in failed)) failed[order[++failures] = test]
	current = test
}

{ all[NR] = substr($0, 1, 300) }
/^=== (RUN|CONT|NAME) / { current = $3; next }
/^ *--- FAIL: / { fail($3); next }
/^(panic|fatal error|SIG[A-Z]+|signal|ThreadSanitizer): |^WARNING: DATA RACE/ { fail($0); stack = 12; next }
stack-- > 0 || /^[ \t]/ && !/^ *--- / { keep(current, $0); next }
{ current = "" }
/^FAIL\t/ && all[NR - 1] != "FAIL" { keep("verdicts", all[NR - 2]); keep("verdicts", all[NR - 1]) } # The process ended by itself.
/FAIL|BROKEN|VIOLATIONS|MISSED FORGERY|NOT (EXERCISED|FOUND)|broke a promise|^seed [0-9]+: |^make.*\*\*\*/ { keep("verdicts", $0) }

END {
	if (names) {
		for (f = 1; f <= failures && f <= 20; f++) print order[f]
		for (i = 1; i <= lines["verdicts"] && i <= 5 && !failures; i++) print said["verdicts", i]
		exit
	}
	for (i = 1; i <= lines["verdicts"] && i <= 10; i++) print said["verdicts", i]
	for (i = NR - 14; i <= NR && !failures; i++) if (i > 0) print all[i]
	for (f = 1; f <= failures; f++) {
		n = lines[order[f]]
		print order[f] " said:"
		for (i = 1; i <= n; i++) if (i <= 8 || i > n - 4) print said[order[f], i]
	}
}
