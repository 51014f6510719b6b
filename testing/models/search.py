"""An exhaustive breadth-first search of a model's states."""
from collections import namedtuple

Result = namedtuple("Result", "violation state_count trace")


def check_model(initial, list_successors, find_violation, is_settled):
    """Returns the shortest trace to a violation, or to a state from which no settled state is reachable."""
    indexes, states, parents, predecessors = {initial: 0}, [initial], [None], [[]]

    def create_result(violation, index):
        trace = []
        while index:
            index, action = parents[index]
            trace.append(action)
        return Result(violation, len(states), trace[::-1])

    for index, state in enumerate(states):
        for action, successor in list_successors(state):
            if successor not in indexes:
                indexes[successor] = len(states)
                states.append(successor)
                parents.append((index, action))
                predecessors.append([])
                if violation := find_violation(successor):
                    return create_result(violation, len(states) - 1)
            predecessors[indexes[successor]].append(index)

    pending = [index for index, state in enumerate(states) if is_settled(state)]
    live = set(pending)
    while pending:
        found = set(predecessors[pending.pop()]) - live
        live |= found
        pending += found
    stuck_index = next((index for index in range(len(states)) if index not in live), None)
    return create_result(None, 0) if stuck_index is None else create_result("deadlock", stuck_index)
