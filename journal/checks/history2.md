# Histories, small disks and bursts (`077dc676`)

A model's independent test. It found one bug, [history2-1](../bugs/history2-1-full-disk-keeps-free-extents.md): a disk that snapshots have filled stays full.
