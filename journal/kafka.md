# The Kafka consumer

**The problem.** A queue's consumer, its acknowledgements and its dead letters were the user's to write. One that waits for each start's acknowledgement gets 110 events a second for a key.

## The options

| for | option | verdict |
|---|---|---|
| where it lives | In the nodes, on `rdkafka` | Every build would compile a C library, or the shipped server would lack the feature. |
| | One in each SDK | Three times the rules on offsets and dead letters. |
| | **One program, on `confluent-kafka`, as an extra of the Python package** | Chosen. That library is librdkafka in a wheel, so nothing is built. The program speaks HTTP, so it serves any language. |
| starting runs | A request for each event | A key would wait a flush for each, and Python would be the limit. |
| | **One request for up to 1,000** | Chosen. Its starts go through admission one by one, unless they repeat a serial key. |
| the order within a request | Have the ingress wait for each acknowledgement | A flush for each again. |
| | **A built-in workflow spawns them** | Chosen. Spawns are speculative, so its end is the one flush. Its id is a hash of its input, so a retry joins it. Its children are bounded by their shard's room, and not by admission. |
| a run's id | Topic, partition and offset | A topic that is made again would have its first events taken for repeats, and dropped. So the id has the topic's own id too. |
| reading an event | Leave all to the node | An event such as `1},{"id":…` would forge another start. So the consumer checks that it is one JSON value, and passes it on as it was written. |

## Speed

`tools/kafka/measure.py`, on a backlog in four partitions, with a linked workflow of one step on one shard, and an 8 ms flush. The broker, the consumer and three nodes shared two cores of a host with a load of about 100, and the build had no LTO.
One run each, before a serial run passed its turn straight on.

| workflow | events a second | the consumer's CPU for each, µs |
|---|--:|--:|
| not serial | 12,400 | 14 |
| serial, 10,000 keys | 7,400 | 21 |
| serial, one key | 2,460 | 49 |

The aim was 20,000 a second, and was not shown. At that rate the consumer would use a third of a core, so the two shared cores were the limit here. It reads no more while a round of starts is under way, which would be the next thing to change.
