#!/usr/bin/env python3
"""Checks a cutover whose seal is decided by a Raft group at the target. See journal/delegated-decision.md.

There are 2 sites of 2 shards. Each Raft group is one atomic log. A committed fact can arrive at any later time,
repeatedly or never, which covers a cut link and a frozen node at every step. Each defect removes one rule.

Usage: delegation.py [CUTOVER_COUNT WRITE_COUNT]. It exits with status 1 unless only the defects break a promise.
"""
import sys
from collections import namedtuple

from search import check_model

DEFECTS = {
    "source_aborts_on_timeout": "the control log aborts without the decider or a refusal",
    "withdrawal_by_read": "the control log aborts after it has only read that the decider has no seal",
    "step_during_delegation": "the control log takes another step, as one that was recovered without the delegation",
    "no_compare_and_set": "a stale leader of the decider appends a second outcome",
    "decider_loses_entry": "a majority of the decider votes from old disks",
    "volatile_refusal": "a shard's refusal of the seal is not in its log",
    "proof_by_later_epoch": "a target shard at epoch N+2 counts as drained",
    "skipped_seal_is_logged": "a shard logs N+1 on its way from N to N+2",
    "proof_from_one_shard": "one drained shard suffices",
    "no_refusal": "only the decider can end a delegation",
}

Epoch = namedtuple("Epoch", "number site is_sealed")
# A log holds epochs and write ids.
Shard = namedtuple("Shard", "epoch log")
# control: the control log's epochs. delegations: every seal that was ever delegated, whose message may arrive late.
# decided: the decider's entries. published: every epoch that either log has ever committed.
# is_decider_lost: no further message of the decider arrives. acknowledged: (shard index within a site, write id).
State = namedtuple("State", "control delegations decided published is_decider_lost shards acknowledged")


def replace_item(items, index, item):
    return items[:index] + (item,) + items[index + 1:]


def list_shards(state, site):
    return state.shards[2 * site:2 * site + 2]


def is_writable(state, index):
    epoch = state.shards[index].epoch
    return epoch.site == index // 2 and not epoch.is_sealed


def create_outcome(seal, is_handover):
    return Epoch(seal.number + 1, seal.site ^ is_handover, False)


def list_control_actions(state, defect, cutover_count):
    def commit(epoch):
        return state._replace(control=epoch, published=state.published | {epoch})

    current = state.control
    seal = Epoch(current.number + 1, current.site, True)
    sources = list_shards(state, current.site)
    if seal not in state.delegations:
        if all(shard.epoch == current for shard in sources) and len(state.delegations) < cutover_count:
            if not state.is_decider_lost:
                yield "delegate", state._replace(delegations=state.delegations | {seal})
        return
    abort = commit(create_outcome(seal, False))
    for epoch in state.decided:
        if epoch.number == seal.number + 1 and not state.is_decider_lost:
            yield "record outcome", commit(epoch)
    if any(shard.epoch == abort.control for shard in sources):
        yield "record the abort of a shard", abort
    if defect == "source_aborts_on_timeout" or defect == "withdrawal_by_read" and seal not in state.decided:
        yield "withdraw", abort
    if defect == "volatile_refusal" and any(shard.epoch == current for shard in sources):
        yield "withdraw after unlogged refusal", abort
    if defect == "step_during_delegation":
        yield "other step", commit(seal._replace(is_sealed=False))
    # With every source shard sealed, only a promotion would remain.
    if any(shard.epoch == current for shard in sources):
        yield "lose decider", state._replace(is_decider_lost=True)


def list_decider_actions(state, defect):
    def commit(epoch):
        return state._replace(decided=state.decided | {epoch}, published=state.published | {epoch})

    def has_proof(shard, seal):
        if defect == "proof_by_later_epoch":
            return shard.epoch.number >= seal.number
        return seal in shard.log

    for seal in () if state.is_decider_lost else state.delegations:
        outcomes = {epoch for epoch in state.decided if epoch.number == seal.number + 1}
        if outcomes and defect == "decider_loses_entry":
            yield "forget outcome", state._replace(decided=state.decided - outcomes)
        if outcomes and defect != "no_compare_and_set":
            continue
        yield "order seal", commit(seal)
        # Before the seal, this is the withdrawal.
        yield "abort", commit(create_outcome(seal, False))
        combine = any if defect == "proof_from_one_shard" else all
        if seal in state.decided and combine(has_proof(shard, seal) for shard in list_shards(state, 1 - seal.site)):
            yield "hand over", commit(create_outcome(seal, True))


def list_shard_actions(state, index, defect, write_count):
    def update(**changes):
        return state._replace(shards=replace_item(state.shards, index, shard._replace(**changes)))

    shard, peer, site = state.shards[index], state.shards[index ^ 2], index // 2
    is_primary = shard.epoch.site == site
    if is_writable(state, index) and len(state.acknowledged) < write_count:
        write_id = len(state.acknowledged)
        acknowledged = state.acknowledged + ((index % 2, write_id),)
        yield f"write at {index}", update(log=shard.log + (write_id,))._replace(acknowledged=acknowledged)
    seal = Epoch(shard.epoch.number + 1, site, True)
    skipped = (seal,) if defect == "skipped_seal_is_logged" else ()
    if is_writable(state, index) and seal in state.delegations and defect not in ("no_refusal", "volatile_refusal"):
        # A refusal is the abort itself, logged directly after the epoch before the seal.
        abort = create_outcome(seal, False)
        refused = update(epoch=abort, log=shard.log + skipped + (abort,))
        yield f"refuse seal at {index}", refused._replace(published=state.published | {abort})
    if not is_primary and peer.epoch.site != site and len(shard.log) < len(peer.log):
        entry = peer.log[len(shard.log)]
        epoch = entry if isinstance(entry, Epoch) else shard.epoch
        yield f"stream to {index}", update(epoch=epoch, log=shard.log + (entry,))
    for epoch in {state.control} if state.is_decider_lost else state.published:
        distance = epoch.number - shard.epoch.number
        if is_primary and epoch.site == site and distance in (1, 2):
            if epoch.is_sealed and distance == 2:
                continue
            entries = (skipped if distance == 2 else ()) + (epoch,)
            yield f"log epoch {epoch.number} at {index}", update(epoch=epoch, log=shard.log + entries)
        elif shard.epoch.is_sealed and distance == 1 and epoch.site != shard.epoch.site:
            yield f"accept handover at {index}", update(epoch=epoch)
    # A shard that has missed a handover gets it from the control log's history.
    for epoch in state.published:
        if state.is_decider_lost and epoch.number <= state.control.number and shard.epoch.is_sealed:
            if epoch == create_outcome(shard.epoch, True):
                yield f"accept handover at {index}", update(epoch=epoch)


def find_violation(state):
    if len({epoch.number for epoch in state.published}) < len(state.published):
        return "two epochs have one number"
    writable = [index for index in range(4) if is_writable(state, index)]
    if len({index // 2 for index in writable}) > 1:
        return "two sites are writable"
    for index in writable:
        if any(shard == index % 2 and write_id not in state.shards[index].log for shard, write_id in state.acknowledged):
            return "a write is lost"
    return None


def is_settled(state):
    return (
        all(seal.number < state.control.number for seal in state.delegations)
        and all(shard.epoch == state.control for shard in state.shards)
        and all(state.shards[index].log == state.shards[index + 2].log for index in (0, 1))
    )


def run_model(defect, cutover_count, write_count):
    def list_successors(state):
        yield from list_control_actions(state, defect, cutover_count)
        yield from list_decider_actions(state, defect)
        for index in range(4):
            yield from list_shard_actions(state, index, defect, write_count)

    first = Epoch(0, 0, False)
    initial = State(first, frozenset(), frozenset(), frozenset({first}), False, (Shard(first, ()),) * 4, ())
    return check_model(initial, list_successors, find_violation, is_settled)


def main():
    cutover_count, write_count = map(int, sys.argv[1:] or (2, 1))
    is_expected = True
    for defect in (None, *DEFECTS):
        result = run_model(defect, cutover_count, write_count)
        print(f"{defect or 'the design'}: {result.violation or 'no violation'} in {result.state_count} states")
        if result.violation:
            print("    " + "; ".join(result.trace))
        is_expected &= (defect is None) == (result.violation is None)
    return 0 if is_expected else 1


if __name__ == "__main__":
    sys.exit(main())
