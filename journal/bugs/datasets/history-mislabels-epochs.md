# `epochs=` labels an epoch with the last one's dimensions, coordinates or packing

Status: fixed

Found by the model testers of the connectors and of the leads.

**Symptom.** A history silently gave an earlier epoch's values the last epoch's labels, if the earlier one had transposed a square variable, had a coordinate with equal numbers in other units, had another
packing while `mask_and_scale` was off, or differed in a coordinate that a tree inherits.

**Cause.** A read compared only the shape, the `units` and the values of the group's own coordinates.

**Fix.** `EpochDecoder` opens every variable and coordinate through one comparison: the shape, the dimension names, and each attribute that determines what the values mean and that the decoding has left.
A group of a tree also checks its ancestors' coordinates, and shares its own coordinate where the tree would use an ancestor's index.

The same change fixed five needless failures: a coordinate that the first epoch lacks prevented the opening; single characters were joined; undecoded bounds conflicted with themselves; an empty reversed selection raised
`IndexError`; and stations read their outer product.

**Tests.** `bindings/tests/test_history.py` has each case. `bindings/tests/test_interface_agreement.py` sends seeded random datasets through `write_dataset`, histories, both exports and the mount.
