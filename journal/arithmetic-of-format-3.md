# What the arithmetic of format 3 did to training

Format 3 changed [the closing version](bugs/closing-delta-counts-twice.md), [the rounding of G](bugs/small-updates-vanish.md), [buffers](bugs/buffers-add-up.md) and
[weight decay](bugs/decay-is-amplified.md).

So did [the codec's second frame](bugs/late-region-work-is-off.md). These are final validation losses, one run each.

| Job | Before | After |
|---|---|---|
| `headwater-study --values 100000 --sites 3,3,3 --steps 600 --decay-steps 600`, seeds 1 and 2. It has no second frame | 2.1738, 2.1742 | 2.1750, 2.1764 |
| The example's GPT through real hubs: 400 steps on three sites in two regions, at 1.2 bits | 1.9443, 1.9371 | 1.9448, 1.9352 |
| Curve fitting with little noise, through real hubs | 1.61e-5, 1.49e-5 | 1.37e-5, 1.54e-5 |

The GPT's median step grew from 38,090 to 38,200 bytes. Its runs after the change also had other fixes of that day.
