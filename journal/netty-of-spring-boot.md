# The client failed on Spring Boot 3.5

Found by an independent test of the clients.

## How it showed

`connect` threw `NoClassDefFoundError`.

## Cause

Boot's dependency management selects Netty 4.1, and the event loop extended a class of 4.2.

## Fix

`NettyLoops` takes a plain loop on 4.1. It lacks only the pacing of polls and the limit on a task batch's duration.

## Test

`SpringBootClientTest`, in a module that imports Boot's dependency management.

## Alternatives and cost

A shaded Netty needs a second client artifact, and hides Netty from an application's security updates.
