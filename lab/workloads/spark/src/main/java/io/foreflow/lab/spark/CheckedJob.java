package io.foreflow.lab.spark;

import org.apache.spark.sql.SparkSession;

/** A Spark job whose right answer is known. */
interface CheckedJob {
    /** Works the answer out. It is called after {@link #run}, and is not timed. */
    Object expected();

    /** Gets the answer from the cluster. */
    Object run(SparkSession spark);

    /** Whether every byte that it shuffles is needed. */
    default boolean readsEverything() {
        return true;
    }
}
