#!/usr/bin/env python3
"""Turns the workload `liars` into the long one: ordeal.py SCENARIO SCALE

One of the f liars is instead killed for ten minutes. Meanwhile the epoch changes, and all others restart at once.
"""
import re, sys
path, scale = sys.argv[1], float(sys.argv[2])
text = open(path).read()
n = int(re.search(r"^validators = (\d+)", text, re.M)[1])
first = re.search(r"validators = \[\s*(\d+),?\s*", text)
away = int(first[1])
text = text[: first.start()] + "validators = [" + text[first.end() :]
text = re.sub(r"\[\[liars\]\]\nat_s = \S+\nvalidators = \[\]\n.*\n", "", text)
others = [v for v in range(n) if v != away]
text = text.replace('name = "liars"', 'name = "ordeal"')
for at, action, who in [(20, "kill", [away]), (200, "kill", others), (205, "restart", others), (620, "restart", [away])]:
    text += f'\n[[faults]]\nat_s = {at * scale}\naction = "{action}"\nvalidators = {who}\n'
text += f"\n[[decrees]]\nat_s = {100 * scale}\norders = [{{ admit = 60 }}]\n"
open(path, "w").write(text)
