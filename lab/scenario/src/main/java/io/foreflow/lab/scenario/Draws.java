package io.foreflow.lab.scenario;

import it.unimi.dsi.fastutil.HashCommon;

/** Seeded random draws (SplitMix64), spelled out so that a seed means the same workload on every JDK. */
public final class Draws {
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private long state;

    /** Different keys under one seed give unrelated sequences. */
    public Draws(long seed, long key) {
        state = hash(seed, key);
    }

    /** A well-mixed function of both arguments. */
    public static long hash(long seed, long key) {
        return HashCommon.murmurHash3(HashCommon.murmurHash3(seed + GOLDEN_GAMMA) ^ key);
    }

    public long next() {
        long mixed = state += GOLDEN_GAMMA;
        mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    public int below(int limit) {
        return (int) (((next() >>> 32) * limit) >>> 32);
    }

    /** From 0 up to 1. */
    public double fraction() {
        return (double) (next() >>> 11) * 0x1.0p-53;
    }

    /** The numbers below {@code count}, in random order. */
    public int[] permutation(int count) {
        int[] order = new int[count];
        for (int i = 0; i < count; i++) {
            int place = below(i + 1);
            order[i] = order[place];
            order[place] = i;
        }
        return order;
    }
}
