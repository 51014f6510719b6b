package io.twoshape.lsm;

/** What all stores of a node use together. */
record SharedResources(
    LsmSettings settings,
    SlabPool slabs,
    FlushScheduler flushes,
    TaskQueue shortCompactions,
    TaskQueue longCompactions) {}
