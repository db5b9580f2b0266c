# Deploying replicas

## Problem

A node was one key, one process, one directory and one address, and the launcher, the ceremony and `endpoints.json` relied on that.
Three replicas had to become the default without moving a stored gateway's data, ports or files.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Directories | Replica 0 stays in `nodes/<gateway>/`. A process is `<gateway>.<index>`, and no node's name has a dot. | Three new directories: a conversion would rename live data, and every documented path would change |
| `endpoints.json` | One entry for each key, with `replicas`. Its `address` stays one `host:port` in the file. | One entry for each process: readers look nodes up by key |
| Conversion | The first start of a test network adds the replicas, whether it is new or stored. Replica 0's configuration is written last, so an interruption leaves a single gateway. | A second path for new networks |
| Ports | The block grew from 656 to 1,616 ports at its end, so a stored network keeps its REST and FIX ports | One loopback address for each replica: a second scheme beside that of `hosts.toml` |
| A ceremony with one `--address` | The replicas share that port, and link on random loopback addresses | The next ports, which often belong to the firm's next node. Refusing it would break every existing script. |
| `members.json` of a test network | Links to that of replica 0 | Copies: a token that is revoked by one edit would work again after a takeover. The systemd unit hides other directories, so a firm's replicas do have copies. |
| Sites | `[sites]` in the plan, outside the network id | A field of the signed descriptor: it would invalidate the stored signatures |
| The verdict on sites | It counts only the processes that work now | The plan alone: it would report safety while a replica is down, which is when it matters |

A stored block is no longer aligned to the new size, so its upper part is protected only by the ports that its nodes have bound.

## What failed

- The first API gave a loaded gateway the address of replica 0. Every client that used that field would have worked until the first takeover. Loading now lists all three.
- A replica's directory does not exist before the first start. A test that prepares a file for each process has to start the network once.
- A replica reports a missing segment or an unwritable file as a storage error, before the gateway's own checks, so two tests expect other messages.

## Rolling restart

One process at a time took as many rounds as there are processes. One of each committee and gateway takes 16, at any size. The test restarts the 39 processes
of a `1x1x1` sandbox while three clients submit orders without a pause, and requires that every order settles.

One run of the development build on a shared machine, so no timing result: `network restart` took 14 s for the 55 processes of `small`, during a replay
of 50 orders/s for 100 s. All 5,000 orders settled at the best quote, 99.3% were on time, and `vireo check` found no violation.
