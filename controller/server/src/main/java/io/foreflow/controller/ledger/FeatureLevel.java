package io.foreflow.controller.ledger;

/**
 * The one number that says which releases can read a cluster's state. Every entry and snapshot carries the level that it needs, and
 * the cluster's is the highest that has been committed. Level 2 adds packed transfers to level 1. Level 3 adds blocks without a
 * destination, reducers, the roster and the last plan.
 */
public final class FeatureLevel {
    /** This release reads every level up to this one, and leads only at this one. */
    public static final int NEWEST = 3;

    private volatile int committed = 1;

    /** Safe from any thread. */
    public int committed() {
        return committed;
    }

    /** Call before reading an entry or a snapshot. Throws if this release cannot. */
    public void admit(int level) {
        if (level < 1 || level > NEWEST) {
            throw new IllegalStateException("the stored state has format " + level + ", and this version reads up to "
                    + NEWEST + "; run the version that wrote it");
        }
        committed = Math.max(committed(), level);
    }

    /** Level 2 changed only entries, and its release knows no snapshot by that number. */
    public int ofSnapshots() {
        return committed == 2 ? 1 : committed;
    }
}
