# Handshakes that take their round trips

[This patch](delayed-handshakes.patch) has the emulator delay each step of a dial by the peer's round trip. It was used to [time returns](../measurements/returns-at-150-on-one-machine.md).
It is not in the tree, because it would change the timing of every fault test that emulates a network.
