# Published models in and out

## The problem

`init --from` took only our own exports, so fine-tuning a published model meant trusting whichever site joined first to have loaded it.
An export of a model with tied weights failed in `safetensors.torch.load_model`, had no form that `from_pretrained` takes, and was
rounded to bf16 if the first site happened to use that.

## Who describes the model

A run's layout needs the tensors' order, their ties, which are buffers or frozen, and their kinds. A safetensors file has none of it.

| Option | Verdict |
|---|---|
| Guess from names and shapes at `init` | The guess would be stored for the whole run. Nothing in a file tells a frozen tensor, and distilgpt2's has six masks that its model no longer has |
| Let sites follow the file's order | Solves the order alone. Roles decide what the vector holds, so they can't be settled later |
| Have `init` import transformers | Needs Python on the operator's machine, and serves one framework |
| The first site describes, the file gives the values | Chosen. It is one step between a site's gift and the offer of version 0, and no protocol changes |

The cost is that version 0 waits for a site, whose upload over the LAN is mostly thrown away. It does supply the buffers that a file lacks.

A parameter that the file lacks is refused, where `from_pretrained` only warns: a renamed tensor would otherwise start at random in a run of
weeks. The one leniency is a common first component, since GPT-2's own file has no `transformer.`.

Frozen tensors were the trap. Hubs hold only the first site's fingerprints, so a site that built its model from the configuration and
froze a layer would have trained on a random layer, and made that the run's standard. The hub now takes those fingerprints from the file.
That puts the formula in C++ as well as in Python; a test joins a site against it. The export has the same hole, since `from_pretrained`
makes missing tensors up, so it copies them from the first file.

## Tied tensors

No file satisfies both loaders: `load_model` reports a second name as unexpected, and a strict `load_state_dict` reports its absence.
The default is now one name, as `save_pretrained` writes it. That also saves a third of distilgpt2's bytes. `--repeat-tied` gives the old file.

## fp32 if any site has it

Always exporting fp32 would double a bf16 run's files. Asking the live sites misses those that have left, and those of other regions.
So each delta's tally carries the most fp32 parameters that any of its sites has, in 2 or 3 bytes, and the ledger keeps the maximum.
A count, unlike a flag, also notices a bf16 site with fp32 norms. It misses two sites with equally many but different fp32 tensors.

## Replacing a folder

Shards with the usual names would be overwritten one by one, and a killed export would leave a loadable mix of two versions. So the
names carry the version, and the index is written last.
