#!/usr/bin/env python3
"""The share of trades that a `net` settles when members share funders, by who is held short when a
funder cannot cover them all: the lowest account that has a need, or the one with the largest."""

import itertools
import random
from collections import Counter, defaultdict

MEMBERS = 5000


def cycle(seed, count, groups):
    """Zipf payments. Members hold half their net, and a funder holds 110% of the rest for each
    group. Then 2% of members send one more payment, of twice what their funder holds."""
    dice, trades, nets = random.Random(seed), [], Counter()
    zipf = list(itertools.accumulate(1 / (i + 1) for i in range(MEMBERS)))
    names = dice.sample(range(MEMBERS), MEMBERS)
    while len(trades) < count:
        payer, payee = dice.choices(names, cum_weights=zipf, k=2)
        amount = 100 * (int(dice.lognormvariate(4, 1)) + 1)
        if payer != payee:
            trades.append((payer, payee, amount))
            nets.update({payer: amount, payee: -amount})
    held = Counter({member: max(0, net) // 2 for member, net in nets.items()})
    for member, net in nets.items():
        held[MEMBERS + member % groups] += int(1.1 * (max(0, net) - held[member]))
    for member in dice.sample(range(MEMBERS), MEMBERS // 50):
        amount = 2 * held[MEMBERS + member % groups] + 2 * held[member] + 1
        trades.insert(dice.randrange(count), (member, MEMBERS + groups, amount))
    return held, trades


def gross(held, trades, groups):
    """Settles each in turn, with draws. Returns how many fail."""
    failed = 0
    for payer, payee, amount in trades:
        need, funder = max(0, amount - held[payer]), MEMBERS + payer % groups
        if need > held[funder]:
            failed += 1
        else:
            held.update({funder: -need, payer: need - amount, payee: amount})
    return failed


def net(held, trades, groups, choose):
    debits, out = defaultdict(list), []
    for index, (payer, payee, amount) in enumerate(trades):
        held.update({payer: -amount, payee: amount})
        debits[payer].append(index)

    def short_in(group):
        needs = {a: -held[a] for a in range(group, MEMBERS, groups) if held[a] < 0}
        return choose(needs) if sum(needs.values()) > held[MEMBERS + group] else MEMBERS

    short = [short_in(group) for group in range(groups)]
    while min(short) < MEMBERS:
        out.append(debits[min(short)].pop())
        payer, payee, amount = trades[out[-1]]
        held.update({payer: amount, payee: -amount})
        for account in (payer, payee):
            short[account % groups] = short_in(account % groups)
    for account in range(MEMBERS):
        need = max(0, -held[account])
        held.update({account: need, MEMBERS + account % groups: -need})
    return gross(held, [trades[index] for index in sorted(out)], groups)


RULES = {
    "gross": gross,
    "lowest": lambda *cycle: net(*cycle, min),
    "largest": lambda *cycle: net(*cycle, lambda needs: max(needs, key=needs.get)),
}

for count, groups in itertools.product((5000, 50_000), (10, 100)):
    shares = defaultdict(list)
    for seed in (1, 2, 3):
        start, trades = cycle(seed, count, groups)
        for name, rule in RULES.items():
            shares[name].append(100 - 100 * rule(start.copy(), trades, groups) / len(trades))
    print(count, groups, {name: f"{min(it):.1f}-{max(it):.1f}" for name, it in shares.items()})
