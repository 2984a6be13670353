# The real bottleneck

## In GeoMX

From reading its source at 6e14d3c6 (`src/kvstore/kvstore_dist_server.h`); we did not run it.

- Its docs put all global servers in one central party. Every region's gradient enters through that
  party's link and every model leaves through it: 182 GB each way for a round of Halvard's in fp16,
  or 146 s at 10 Gbps. Sharding the global tier over more servers doesn't help while they share the link.
- Workers block on that round.
- A round closes on a count of messages, with no timer, and membership is fixed at the start. One
  dead site stalls its region, and so the run. At Llama 3's reported failure rate Halvard sees about
  120 failures.

## In general

Three things bound the time to a loss. In the order that they bite (calculated at line rate):

| Bound | Cost for Halvard | What removes it | Then |
|---|---|---|---|
| One place that everything passes through | 146 s a version; 645 s at 32 regions | [Every region combines a slice](sliced-combining.md) | 36 s, and about the same at 32 regions |
| Bits a value | 36 s at 16 bits | [A codec with error feedback](codec.md) | 2.3 s for each bit |
| Waiting | Sites idle for the exchange, and for the slowest site | Rounds on a clock; training on a [prediction](update-rule.md) | Staleness in place of idleness |

The last row doesn't make the cost vanish. Work that isn't waited for is applied late, and the loss
pays for that. So once no site idles, what is left to win is the time from a site's step until every
region trains on a model that holds it, which the lab reports as `freshness_s`.

Durability looked like a fourth bound, since copying each version to a majority would multiply the
bytes. It isn't one: every region needs the step anyway, so the broadcast is the replication.
