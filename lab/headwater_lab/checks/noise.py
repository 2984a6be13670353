"""The noise that the codecs state in docs/guarantees.md. It is zero on average."""

from headwater_lab.records.record import Record

LOSSLESS_BITS = 32
DEFAULT_LAN_BITS = 5
FEWEST_BITS = 0.5
FINEST_BITS = 8
# Chance alone passes this many standard deviations once in 500 million tries.
DEVIATIONS = 6


def is_lossless(record: Record) -> bool:
    return all(record.scenario.hub.get(key) == LOSSLESS_BITS for key in ("wan_bits", "lan_bits"))


def between_hubs(record: Record, at_least_bits: float = FEWEST_BITS) -> float:
    """The squares of a step's noise over those of its work."""
    bits = float(record.scenario.hub.get("wan_bits", FEWEST_BITS))
    if bits == LOSSLESS_BITS:
        return 0
    fineness = 4 ** -min(FINEST_BITS, max(bits, at_least_bits))
    once = 1.8 * fineness * (1 + 3 * fineness)
    # A run has its own noise, and takes the last one's back. That is at most twice its work.
    taken_back = 2 if once > 2 / 3 else once / (1 - once)
    of_tier = once * (1 + taken_back) + taken_back
    return float((1 + of_tier) ** 2 - 1)  # The owner codes the regions' noise too.


def at_a_site(record: Record) -> float:
    """The variance of a mark. It misses its level by under a 128th, which the next update rounds
    at random."""
    bits = int(record.scenario.hub.get("lan_bits", DEFAULT_LAN_BITS))
    return 0 if bits == LOSSLESS_BITS else float(1 / 128 / (2 ** (bits - 1) - 1))
