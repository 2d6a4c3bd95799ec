# The full load

**Questions.** Does the brief's load still collapse, now that an election no longer multiplies the requests? Does the fill send only what
coding needs? What limits the latency, and the highest rate? One machine can hold neither the 12,000 processes nor their connections and disks.
The smallest cluster that answers this is that of [the first run](where-the-time-goes.md): relays start at 64 nodes, and the writers used half of their 160 cores.
