package io.foreflow.lab.contract;

/** A way to fetch from a shuffle server as fast as it answers. Block sizes vary from half to one and a half the mean. */
public enum FetchLoad {
    /** Large blocks, asked for 48 MB at a time as Spark does. */
    BULK(8_000_000, 8, 8, 8, 6),
    /** Blocks too small to be worth splicing, as a wide shuffle has. */
    MEDIUM(100_000, 50, 40, 16, 50),

    /** One small block at a time. Its time covers both of Spark's round trips. */
    SINGLE(10_000, 16, 200, 1, 1),
    /** Many small blocks at once. */
    SMALL(10_000, 100, 200, 32, 50);

    public final int meanBlockBytes;
    public final int maps;
    public final int partitions;
    public final int connections;
    public final int blocksPerRequest;

    FetchLoad(int meanBlockBytes, int maps, int partitions, int connections, int blocksPerRequest) {
        this.meanBlockBytes = meanBlockBytes;
        this.maps = maps;
        this.partitions = partitions;
        this.connections = connections;
        this.blocksPerRequest = blocksPerRequest;
    }

    /** What one stretch of a load achieved. The times are of whole requests. */
    public record Result(
            double bytesPerSecond, double fetchesPerSecond, double p50Ms, double p99Ms, double agentCoresUsed) {}

    public long totalBytes() {
        return (long) meanBlockBytes * maps * partitions;
    }

    public long blockBytes(int map, int partition) {
        return meanBlockBytes / 2L + Math.floorMod((map * 7919L + partition + 1) * 2654435761L, meanBlockBytes);
    }
}
