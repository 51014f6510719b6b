# Where the row store's main job spends its time

## The question

At 2893a8c2, `dovetail` migrated in 165 and 175 s on 42 machines, against a limit of 50 s. The [site copy](copy-at-link-rate.md) and the handling of slow nodes have changed since.
Where does the time go now? Does the run keep every promise, migrate in 100 s, and pause at most 15 ms above its worst control window?

One machine cannot answer that. There the sites share cores and a disk, so the copy's new rules do not apply, and 50 million rows do not fit on its disk.
