import json, sys
s = json.load(open(sys.argv[1] + "/summary.json"))
print(*(f"{n}={s[n]}" for n in "ok drain_over_floor drain_s floor_s pause_ms attempts_lost pauses_undone sent_over_state tenants_kept".split()), str(s["violations"])[:150])
