# Client sessions: a watermark instead of registration

## Problem

A retry must apply exactly once, and the deduplication table must be bounded. After a shard evicts a session, a
delayed retry from that session looks like the first write of a new one, and would apply twice. The shard has to
tell "new" from "evicted".

## Options

The costs below are counted, not measured: only the watermark was built.

| Option | Extra cost for a client's first write to a shard | Drawback |
| --- | --- | --- |
| Treat an unknown session as new | none | Applies an evicted session's retry twice. |
| Register each session through the shard's log; unknown means expired | one round trip and one commit | 400 clients and 4,096 shards need 1.6 million registrations. |
| Expire by age | none | Safety depends on clocks. |
| Watermark | none | A slow client clock can get a write refused. |

With registration, a client that sends 150 writes/s over 4,096 shards writes to each about every 27 s, so first
writes and renewals are common, and some fall inside a cutover. Such a write waits for the target to open,
registers, and only then writes: a further 30 ms round trip on a pause whose floor is about 66 ms and whose target
is 100 ms. A stateless HTTP gateway would also need a registration before it could accept an idempotency key.

## Decision

A session id is a creation time and a random nonce. Each shard replicates the highest creation time among the
sessions it has evicted. An unknown session above that watermark cannot have been evicted, so it is new. Any other
unknown session gets `OUTCOME_UNKNOWN` and is never applied. The time is only an ordering hint: a wrong clock costs
a refused write, and the refusal carries the watermark, so the client's next session starts above it. A UUIDv7 has
the same structure, which lets the gateway accept one as an idempotency key.

The client's rules:

- A write stays in the session of its first attempt. Moving it after an expiry answer looks safe when there was
  only one attempt, but a duplicate of that attempt may have applied before the eviction.
- New writes start a new session after two seconds ([at first a minute](idle-session-eviction.md)) without a committed write, after an expiry, or when 4,096
  sequences are open. Renewal is free, so the client never blocks on the window.
- A write that was sent and then times out is `OUTCOME_UNKNOWN`, even if every attempt got a retryable answer.

## A wrong guess

The gateway's mode first passed `SEALED` or `OVERLOADED` on as "nothing changed" whenever all attempts had been
answered. Reading the shard's code showed that a leader that steps down answers `NOT_LEADER` for writes that its
successor may still commit. That answer now counts as no answer
(`OutcomeTest.withholdsARetryableAnswerIfAnEarlierLeaderMayHaveLoggedTheWrite`).

## One fast clock expired everybody's sessions

A shard accepted sessions dated up to a day ahead, and evicted the least recently used. Evicting a session from a fast clock moved the watermark
into the future. Each Java client then lost one write per shard, and every HTTP idempotency key got 504 until real time caught up.
A code review found it, and `ClockSkewScheduleTest` reproduced it with one write from a clock 20 s fast. The simulator moves clocks by
an hour, but it checks safety, and an unknown outcome is safe.

| Option | Drawback |
| --- | --- |
| Refuse sessions more than a few seconds ahead | A client whose clock is a minute fast, or any client of a leader whose clock is a minute slow, cannot write at all. |
| Never evict a session before its date | It is evicted just after its date, so the watermark reaches the present and refuses requests in flight. |
| Evict by date alone | Busy Java sessions have the oldest dates. |
| Evict the earliest dates among the least recently used 40%, and cap the sessions from the future (chosen) | An idle session with an old date can go after 60% of the table has turned over, instead of 90%. |

Only the last was built. The cap is 4,096 sessions per shard that are more than 5 s ahead. It counts sessions, not bytes, so fast clients
that each keep thousands of writes open can still fill the 30% that eviction can pass over. It also limits HTTP keys at a leader whose own clock is slow.

## The leader's own clock

The quota compared dates with the leader's clock. A leader three hours fast admitted any number of keys from its own gateway, and evicted them.
The watermark then stayed three hours ahead at both sites, also after the clock was corrected.

| Option | Drawback |
| --- | --- |
| Keep several intervals of evicted dates instead of one watermark | Keys fail three hours later, for as long as the clock was wrong. |
| Let an operator lower the watermark | An evicted session looks new again, so a retry can apply twice. |
| Judge and generate dates by the median clock of five store nodes (chosen) | Four small messages per node and second. A majority of wrong clocks still moves the watermark. |

Only the last was built. Peers' clocks are kept as offsets from the local monotonic clock, so a step of the local wall clock changes one sample.
It also removes the limit on HTTP keys at a leader whose clock is slow.
