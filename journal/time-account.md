# Where the time of a night goes

**Question.** The main job is a campaign on 400 cores, from its start until each bug has a published case. Which phase takes the time at that size, do the machines
compute or wait in it, and why are the last ones last? One machine cannot show it: its slots never outnumber the jobs of a drain, and it has no network.
The same cluster answers whether a night with race and fault bugs drains beside ten pull requests, with a 2 GiB bundle and five replicas, while machines and the leader fail.
