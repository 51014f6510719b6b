#!/usr/bin/env python3
"""Checks the promotion of a surviving site. See journal/promotion.md.

There are 2 sites of 2 shards, and shard 0 takes the writes. Each Raft group is one atomic log. A site that takes no step
is down or cut off, so it can return at any point, with its control voters. Each defect removes one rule.

It exits with status 1 unless only the defects break a promise.
"""
import sys
from collections import namedtuple

from search import check_model

Scenario = namedtuple("Scenario", "steps step_count write_count promotion_count is_cut_off", defaults=(False,))
SCENARIOS = {
    "cutover": Scenario({"seal"}, 1, 1, 1),
    "cut_off": Scenario(set(), 0, 2, 1, is_cut_off=True),
    "schema": Scenario({"contract", "discard"}, 1, 0, 1),
    "second_move": Scenario({"detach", "attach"}, 2, 1, 1),
    "two_promotions": Scenario(set(), 0, 1, 2),
}
# For each defect, the scenario that reveals it.
DEFECTS = {
    "version_without_id": "cut_off",
    "sessions_stay_open": "cutover",
    "confirmation_before_preparation": "cutover",
    "no_restart_check": "cutover",
    "epoch_from_control": "schema",
    "mixed_copies": "second_move",
    "id_without_site": "two_promotions",
    "higher_id_wins": "two_promotions",
    "cancel_after_commit": "two_promotions",
    "stream_after_promotion": "cut_off",
}

# A promotion is (counter, site). copy_id holds the writes that preceded the copy, and the epoch that began it.
Epoch = namedtuple("Epoch", "promotions sequence site is_sealed phase is_replicating copy_id")
# A log holds epochs and writes, as (request, version). Requests below closed_count are older than a promotion.
Shard = namedtuple("Shard", "epoch log prepared heard is_confirmed closed_count")
Control = namedtuple("Control", "epoch is_voter")
# pending: the running promotion. last: the epoch of the last one. issued: every number, with its meaning.
State = namedtuple("State", "controls shards pending last issued step_count request_count promotion_count")


def replace_at(values, index, value):
    return values[:index] + (value,) + values[index + 1:]


def get_id(promotions):
    return max(promotions, default=(0, 0))


def get_number(epoch):
    return get_id(epoch.promotions), epoch.sequence


def list_writes(shard):
    return [entry for entry in shard.log if not isinstance(entry, Epoch)]


def is_suspended(shard, defect):
    if defect == "higher_id_wins":
        return shard.prepared or get_id(shard.heard) > get_id(shard.epoch.promotions)
    return shard.prepared or not shard.heard <= shard.epoch.promotions


def is_writable(state, index, defect):
    shard = state.shards[index]
    is_primary = shard.epoch.site == index // 2 and not shard.epoch.is_sealed
    return is_primary and shard.is_confirmed and not is_suspended(shard, defect)


def list_write_actions(state, index, defect, scenario):
    shard = state.shards[index]
    prefix = 0 if defect == "version_without_id" else get_id(shard.epoch.promotions)
    version = prefix, len(list_writes(shard)) + 1
    first_request = 0 if defect == "sessions_stay_open" else shard.closed_count
    # A deposed site that still serves can apply a request that the survivor applies too. Its copy is lost.
    is_deposed = state.last and state.last.promotions != shard.epoch.promotions
    for request in range(first_request, min(state.request_count + 1, scenario.write_count)):
        if all(write[0] != request for write in list_writes(shard)):
            yield f"shard {index} applies request {request}", state._replace(
                shards=replace_at(state.shards, index, shard._replace(log=shard.log + ((request, version),))),
                issued=state.issued | {("version", version, request)} | (set() if is_deposed else {("request", request, version)}),
                request_count=max(state.request_count, request + 1))


def list_shard_actions(state, index, defect, scenario):
    shard, peer, site = state.shards[index], state.shards[index ^ 2], index // 2
    epoch = shard.epoch

    def update(action, **fields):
        return f"shard {index} {action}", state._replace(shards=replace_at(state.shards, index, shard._replace(**fields)))

    if index % 2 == 0 and is_writable(state, index, defect):
        yield from list_write_actions(state, index, defect, scenario)
    peer_promotions = peer.epoch.promotions | peer.heard
    if not peer_promotions <= shard.heard | epoch.promotions:
        yield update("hears of a promotion", heard=shard.heard | peer_promotions)
    if not shard.is_confirmed and not peer.prepared:
        yield update("is confirmed by its peer", is_confirmed=True, heard=shard.heard | peer_promotions)
    if not shard.is_confirmed and (not epoch.is_replicating or defect == "no_restart_check"):
        yield update("resumes without contact", is_confirmed=True)
    for order in (control.epoch for control in state.controls):
        is_unprepared = defect == "confirmation_before_preparation" and order.site == site and order.promotions > epoch.promotions
        if shard.prepared == get_id(order.promotions) or is_unprepared:
            yield update("is promoted", epoch=order, log=shard.log + (order,), prepared=None, closed_count=state.request_count)
        elif not is_suspended(shard, defect) and order.promotions == epoch.promotions and order.sequence > epoch.sequence:
            if epoch.is_sealed and order.site != epoch.site:
                yield update("hands over", epoch=order)
            elif epoch.site == site == order.site:
                yield update("installs an epoch", epoch=order, log=shard.log + (order,))
    is_fenced = not shard.heard <= epoch.promotions
    if defect == "stream_after_promotion" and is_fenced and peer.epoch.site != site:
        yield update("rejoins without a copy", epoch=peer.epoch, log=shard.log + (peer.epoch,))
    is_streaming = epoch.site != site == 1 - peer.epoch.site and peer.epoch.is_replicating
    if is_streaming and not is_suspended(shard, defect) and not is_suspended(peer, defect):
        if epoch.copy_id != peer.epoch.copy_id:
            yield update("takes a copy", epoch=peer.epoch, log=peer.log)
        elif len(shard.log) < len(peer.log):
            entry = peer.log[len(shard.log)]
            yield update("receives a change", epoch=entry if isinstance(entry, Epoch) else epoch, log=shard.log + (entry,))


def commit_epoch(state, site, epoch):
    return state._replace(controls=replace_at(state.controls, site, Control(epoch, True)),
                          issued=state.issued | {("epoch", get_number(epoch), epoch)})


def list_control_actions(state, site, scenario):
    control, peer = state.controls[site], state.controls[1 - site]
    epoch = control.epoch
    if get_number(peer.epoch) > get_number(epoch):
        yield f"control {site} learns", state._replace(controls=replace_at(state.controls, site, Control(peer.epoch, False)))
    if not control.is_voter:
        return
    successor = epoch._replace(sequence=epoch.sequence + 1, is_sealed=False)
    if epoch.is_sealed:
        yield f"control {site} aborts", commit_epoch(state, site, successor)
        if all(shard.epoch == epoch for shard in state.shards):
            yield f"control {site} hands over", commit_epoch(state, site, successor._replace(site=1 - epoch.site))
        return
    primaries = state.shards[2 * epoch.site:2 * epoch.site + 2]
    if state.step_count == scenario.step_count or epoch.phase != "dual" or any(shard.epoch != epoch for shard in primaries):
        return
    options = {"contract": successor._replace(phase="contract"), "discard": successor._replace(phase="discard")}
    if epoch.is_replicating:
        options.update(seal=successor._replace(is_sealed=True), detach=successor._replace(is_replicating=False))
    elif not epoch.promotions:
        options["attach"] = successor._replace(is_replicating=True, copy_id=(successor.sequence, tuple(list_writes(primaries[0]))))
    for step in sorted(scenario.steps & options.keys()):
        yield f"control {site} commits {step}", commit_epoch(state._replace(step_count=state.step_count + 1), site, options[step])


def stop_site(state, site, scenario):
    return state if scenario.is_cut_off else state._replace(shards=tuple(
        shard._replace(is_confirmed=False) if index // 2 == site else shard for index, shard in enumerate(state.shards)))


def collect_promotions(state, site):
    shards = state.shards[2 * site:2 * site + 2]
    return state.controls[site].epoch.promotions.union(*(shard.heard | shard.epoch.promotions for shard in shards))


def is_promotable(state, site, base, defect):
    shards, control = state.shards[2 * site:2 * site + 2], state.controls[site].epoch
    newest = max(base, control, key=get_number) if control.promotions == base.promotions else base
    is_fenced = any(other != site and counter > get_id(base.promotions)[0] for counter, other in collect_promotions(state, site))
    has_one_copy = defect == "mixed_copies" or all(shard.epoch.copy_id == newest.copy_id for shard in shards)
    return not is_fenced and has_one_copy and (base.site == site or newest.is_replicating)


def list_operator_actions(state, defect, scenario):
    is_confirmed_first = defect == "confirmation_before_preparation"
    if state.pending is None:
        for site in (1, 0) if state.promotion_count < scenario.promotion_count else ():
            promotion = get_id(collect_promotions(state, site))[0] + 1, site
            base = stop_site(state, 1 - site, scenario) if is_confirmed_first else state
            yield f"operator promotes site {site}", base._replace(pending=promotion, promotion_count=state.promotion_count + 1)
        return
    site = state.pending[1]
    indexes = (2 * site, 2 * site + 1)
    unprepared = [index for index in indexes if state.shards[index].prepared != state.pending and not is_confirmed_first]
    for index in unprepared:
        yield f"shard {index} is prepared", state._replace(
            shards=replace_at(state.shards, index, state.shards[index]._replace(prepared=state.pending)))
    # The log of shard 0 orders a commit with a cancellation, so each is one step here.
    logged = state.controls[site].epoch.promotions
    if defect == "cancel_after_commit" or all(logged <= state.shards[index].epoch.promotions for index in indexes):
        yield "operator cancels", state._replace(pending=None, shards=tuple(
            shard._replace(prepared=None) if shard.prepared == state.pending else shard for shard in state.shards))
    base = max((state.shards[index].epoch for index in indexes), key=get_number)
    if not unprepared and is_promotable(state, site, base, defect):
        base = state.controls[site].epoch if defect == "epoch_from_control" else base
        promoted = base._replace(promotions=collect_promotions(state, site) | {state.pending}, sequence=base.sequence + 1,
                                 site=site, is_sealed=False, is_replicating=False)
        stopped = state if is_confirmed_first else stop_site(state, 1 - site, scenario)
        yield "operator confirms", commit_epoch(stopped, site, promoted)._replace(pending=None, last=promoted)


def find_violation(state, defect, scenario):
    keys = [item[:2] for item in state.issued]
    if defect == "id_without_site":
        keys = [(kind, number[0][0], number[1]) for kind, number in keys if kind == "epoch"]
    for key in keys:
        if keys.count(key) > 1:
            return f"one {key[0]} has two meanings"
    for index, shard in enumerate(state.shards):
        epoch, peer = shard.epoch, state.shards[index ^ 2]
        if epoch.promotions and epoch.site != index // 2 and not set(list_writes(shard)) <= set(list_writes(peer)):
            return "a standby keeps a lost write"
        if not is_writable(state, index, defect):
            continue
        # A site that has given up its standby serves after a restart. The survivor may not have heard of that.
        is_deposed = state.last and state.last.promotions > epoch.promotions and state.last.site != index // 2
        if is_deposed and epoch.is_replicating and epoch.copy_id == state.last.copy_id and not scenario.is_cut_off:
            return "a stopped site serves again"
        if not shard.heard <= epoch.promotions:
            return "a site serves although it has heard of a promotion that it lacks"
        if any(isinstance(entry, Epoch) and entry.phase not in ("dual", epoch.phase) for entry in shard.log):
            return "a purged shape is served"
        if index % 2 == 0 and not set(epoch.copy_id[1]) <= set(list_writes(shard)):
            return "a write from before the site copy is lost"
    return None


def run_model(scenario, defect):
    def list_successors(state):
        for index in range(4):
            yield from list_shard_actions(state, index, defect, scenario)
        for site in (0, 1):
            yield from list_control_actions(state, site, scenario)
        yield from list_operator_actions(state, defect, scenario)

    def is_settled(state):
        # Conflicting promotions wait for one more than the scenario allows.
        has_open_site = any(is_writable(state, index, defect) and is_writable(state, index + 1, defect) for index in (0, 2))
        return has_open_site or scenario.promotion_count > 1

    first = Epoch(frozenset(), 0, 0, False, "dual", True, (0, ()))
    shard = Shard(first, (), None, frozenset(), True, 0)
    initial = State((Control(first, True), Control(first, False)), (shard,) * 4, None, None, frozenset(), 0, 0, 0)
    return check_model(initial, list_successors, lambda state: find_violation(state, defect, scenario), is_settled)


def main():
    is_expected = True
    for defect, name in [(None, name) for name in SCENARIOS] + list(DEFECTS.items()):
        result = run_model(SCENARIOS[name], defect)
        print(f"{defect or 'the design'}, {name}: {result.violation or 'no violation'} in {result.state_count} states")
        if result.violation:
            print("    " + "; ".join(result.trace))
        is_expected &= (defect is None) == (result.violation is None)
    return 0 if is_expected else 1


if __name__ == "__main__":
    sys.exit(main())
