# An overloaded leader dropped all relayed requests

Found by a review of the project's own records.

## How it showed

A client that could reach a leader only through a relay got no answer for as long as the leader had a backlog.

## Cause

The leader could not tell such a client from one that mistook the backlog for a broken link.

## Fix

The client marks its relayed requests once it has had no direct reply for 2 s, and the leader serves those.

## Test

`RelayScheduleTest.leaderWithALastingBacklogServesAClientThatCannotReachIt`.
