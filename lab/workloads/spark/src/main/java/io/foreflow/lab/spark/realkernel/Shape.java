package io.foreflow.lab.spark.realkernel;

import java.io.Serializable;

/** The size of a job's first shuffle. */
record Shape(int maps, int reducers, long megabytes) implements Serializable {
    static final Shape WARM_UP = new Shape(24, 24, 60);

    long rows(int rowBytes) {
        return megabytes * 1_000_000 / rowBytes;
    }
}
