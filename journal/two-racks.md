# Two racks of 640 domains

## The questions

`scenarios/two-racks.toml` moves 1,280 domains from 64 hosts to 128. One machine holds a twentieth of them, and 14 machines did not show what stopped `b2a3326a` at this size.

| question | the smallest cluster that answers it |
|---|---|
| 1. Do the steps still work on machines that have none of our packages? | 8 machines of 1 core, with `rehearsal.toml` |
| 2. Does the drain finish with the new scheduler and data path, and where does its time go? | 3 control hosts of 4 cores, 64 sources of 8, and 128 destinations of 5. The sources' cores come with the memory that their domains need |
