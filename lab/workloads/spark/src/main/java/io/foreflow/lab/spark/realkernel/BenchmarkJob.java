package io.foreflow.lab.spark.realkernel;

import org.apache.spark.sql.SparkSession;

/** A job of the real-kernel benchmark. Its input is made from row numbers, so its answer is known without a shuffle. */
interface BenchmarkJob {
    /** Works the answer out without shuffling. It is not timed. */
    long expected(SparkSession spark);

    /** Runs whatever is timed apart from the rest, such as a map stage. */
    default void begin(SparkSession spark) throws Exception {}

    /** Runs the rest of the job, and returns its answer. */
    long finish(SparkSession spark);

    /** The same plan on little data, which loads and compiles the code that the job will need. */
    BenchmarkJob warmUp();

    /** From {@code KIND:MAPS:REDUCERS:MEGABYTES}. */
    static BenchmarkJob parse(String text) {
        String[] fields = text.split(":", -1);
        Shape shape = new Shape(Integer.parseInt(fields[1]), Integer.parseInt(fields[2]), Long.parseLong(fields[3]));
        return switch (fields[0]) {
            case "repartition" -> new Repartition(shape, false);
            case "out-of-order" -> new Repartition(shape, true);
            case "join-aggregate-sort" -> new JoinAggregateSort(shape);
            case "skewed-join" -> SumQuery.skewedJoin(shape);
            case "window" -> SumQuery.window(shape);
            case "two-joins" -> SumQuery.twoJoins(shape);
            case "read-twice" -> SumQuery.readTwice(shape);
            case "self-join" -> SumQuery.selfJoin(shape);
            case "star" -> SumQuery.star(shape);
            case "tiny-shuffles" -> new TinyShuffles(shape);
            case "session" -> new Session(SumQuery.twoJoins(shape), 25);
            default -> throw new IllegalArgumentException("No job is called " + fields[0]);
        };
    }
}
