# One history, and values that belong to it

## The problem

A run was known by its name. A disk from a trial of the same name, a site that had seen another history, or a checkpoint whose
own checksums were right passed every check, and one version number could then mean two models.

## Identity

| Option | |
|---|---|
| A random id in the cluster file | A trial and the real run usually share that file |
| The first entry's digest alone | A disk has none until the first election |
| **The authority's key and the number of formats, and then the ledger's chain** | The first is on the disk from `format` on. The second tells apart what the first can't |

Hubs send their origin and their ledger's head. A hub that a majority disowns stops, and leaves its disk as it is. With one or two
replicas there is no such majority against it. A site's claim to have seen a version is checked against the ledger, and a leader
refuses a delta whose base the ledger lacks.

## Values

| Option | |
|---|---|
| The leader puts the new weights' digest into the entry that makes them | It must apply the step before proposing, which adds a pass over the model to every commit |
| A digest for each checkpoint | Hubs checkpoint at different versions when they catch up |
| **A later entry attests the digest that a majority computed** | It rides on entries that are made anyway, or on one of its own when the run is idle |

A hub that loads a checkpoint serves nothing until it has reproduced an attested digest. If it can't, it sets the payloads aside and fetches
others. Versions that it then applies are served at once, since each follows from a sound one and a step that the ledger names.
Versions made by earlier releases have no attested digest.
