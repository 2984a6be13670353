# What gives the weights their meaning

## The problem

The run compared only tensors. Three jobs showed what that misses.

- Two sites numbered four labels in different orders. Both joined, and the export's accuracy was 0.43 to 0.67, where one order gives 1.00. Another `lora_alpha` joined too.
- After a phase with another RoPE base, the export had the first folder's `config.json`. It loaded at a loss of 2.71, in place of 1.70.
- In a second phase, TRL's `DPOTrainer` made its reference from the first folder, and `join` then replaced only the policy. The first loss was 0.056, in place of 0.693.

## Settings

| Option | Verdict |
|---|---|
| Fingerprints, as of frozen tensors | No new message is needed. But version 0 fixes them, and an export can't get the values back |
| Compare each site with the first folder's `config.json` | A run may have no such folder, and to load a model with another RoPE or other labels is ordinary |
| Let a site with `local=["*inv_freq"]` replace the run's settings | An old script would keep working. But of two sites with different bases, the later would win while the first trains on |
| **Keep them in [the recipe](recipe.md)** | Chosen. The first site's become the run's, and a phase changes them by the recipe's command |

We compare all of a configuration, less a list of what is a site's own affair. A list of what matters would miss each new model's settings in silence, whereas a missing exemption is an error that shows its cure.
A site states its settings only after its tensors have passed. Otherwise a wrong site that came first to an upgraded run would be refused, and yet leave its settings behind.

An export asks for the settings at its version, so an older version keeps the older RoPE. A file of transformers 4 has `rope_theta` and `rope_scaling`, which loaders prefer to `rope_parameters`, so the export sets those too.
A value of over 4,000 bytes is kept as a digest. It is still compared, but the export can only warn. A restored version has the settings that it was trained with, until new work comes.

## Copies of the model

Our first plan was to give such a copy the run's weights at `join`. That is right only for the phase's first site. A site that comes late or restarts would get later weights as its reference,
and by then the run may no longer have the version that the phase began with. Log-probabilities that TRL has computed in advance can't be mended at all. And a teacher may be meant to be the published model.
So the site raises an error, at the first start, while an export still gives the right weights.

The site takes the first 16 values of each trained parameter before it joins, and looks for other modules that have them. It raises only once such a copy is used, since a process may hold an idle twin.
We first compared them with the weights after `join`, and refused a sound reference: a site gets its model in a lossy code, which was 0.3% from the export. A light tuning moves the weights no more than that, so in doubt the site reads the version itself.
A late site's sound reference differs from the run's weights too. So the first site that uses a copy equal to the run's weights notes a digest of it in the recipe, and later sites pass with that digest.

**What can't be seen.** Plain tensors, other processes and computed figures have no trace of where they came from. Under ZeRO-3, a copy's parameters are empty.
A loop without a Trainer tells its phase by the `start` of `catch_up`. With none, it is taken to go on with the first phase, and with that phase's reference.
