# Mixed builds

## The problem

Two builds that both printed `0.2.0` refused each other in a trial upgrade. The new `status` reached only the one new hub, and called the run stalled while
the other two made versions. A reading of the code found worse. A hub voted for fields that it didn't know, and applied an unknown `Arithmetic` as format 3.
It also hashed a manifest by writing it again. Protobuf writes unknown fields last, so an older hub would have got another digest.

## Manifests

| Option | Verdict |
|---|---|
| Only refuse unknown fields, and go on writing manifests again | About ten lines. But the digest then rests on every protobuf release writing the same bytes, which protobuf doesn't promise |
| Send the bytes beside the parsed message | It doubles the largest control message on thin links |
| Make the three fields of `agreement.proto` `bytes` | Chosen. They have the same wire form as a message, so stored votes open unchanged |
| A level in the ledger that hubs raise together | Left out. It is of use only with code that speaks an older protocol |

The check for unknown fields walks the message by reflection, so a new field needs no list to be kept. No stored field has ever been removed, by the history of the `.proto` files.

The first design had the parser return an empty manifest for one that it didn't understand. That would have been unsafe. A new leader drops votes whose index is
already decided, and an empty manifest has index 0, so the leader would have passed over a chosen value. It now drops the whole promise, and waits for another majority.
`ALeaderDoesNotPassOverAVoteThatItCannotRead` holds that.

## Protocols

Sites keep the name `headwater/5`, and hubs have `headwater-hubs/5`. Commands speak the sites' protocol, so `status` can ask both sides of a change between hubs.
A listener used to answer an unknown name with a TLS alert, which has no text. It now finishes the handshake, and refuses with its own numbers.

A trial with a second build of hub protocol 6: with one of three hubs upgraded, `status` said "advancing" and named both sides. After all three, the old site went on with no restart.

## The commit

A definition on the compiler's command line would defeat the cache, and a file in a library would link every test again at each commit.
So one generated file belongs to the `headwater` program alone, and `main` hands the name down. `git archive` fills the commit into the script that writes that file.
A new commit then costs one tiny object and one link, 3 s on a busy machine.
The price is that a site's library doesn't know its commit. A wheel's `headwater --version` does.
