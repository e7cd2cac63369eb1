package io.foreflow.lab.spark.night;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.net.NetUtils;

/**
 * {@code Upload FROM TO REPLICAS SHARE SHARES HOST:PORT/RACK...} copies tables into HDFS. Files go round the DataNodes, because random places would
 * leave some disks a tenth fuller than others, and different ones each time that the benchmark starts. Where several hosts each have a
 * share of the files, those take turns in that round.
 */
public final class Upload {
    record Node(String address, String rack) {}

    private Upload() {}

    public static void main(String[] args) throws Exception {
        Path from = Path.of(args[0]);
        int replicas = Integer.parseInt(args[2]);
        int share = Integer.parseInt(args[3]);
        int shares = Integer.parseInt(args[4]);
        List<Node> nodes = Arrays.stream(args, 5, args.length)
                .map(node -> node.split("/", 2))
                .map(parts -> new Node(parts[0], parts[1]))
                .toList();
        DistributedFileSystem hdfs = (DistributedFileSystem) FileSystem.get(new Configuration());
        List<Callable<Long>> copies = new ArrayList<>();
        try (Stream<Path> all = Files.walk(from)) {
            for (Path file : all.filter(path -> path.toString().endsWith(".parquet"))
                    .sorted()
                    .toList()) {
                InetSocketAddress[] places = places(share + shares * copies.size(), nodes, replicas).stream()
                        .map(node -> NetUtils.createSocketAddr(node.address()))
                        .toArray(InetSocketAddress[]::new);
                copies.add(() -> copy(file, hdfs, args[1] + "/" + from.relativize(file), places));
            }
        }
        // Each open file reserves a block at every replica.
        ExecutorService threads = Executors.newFixedThreadPool(3 * nodes.size() / shares);
        try {
            for (Future<Long> copy : threads.invokeAll(copies)) {
                copy.get();
            }
        } finally {
            threads.shutdown();
        }
    }

    /**
     * As HDFS places them, the second replica is in another rack than the first, and the third beside the second. The gap
     * between a file's replicas changes with each round, so that no two nodes hold the same files.
     */
    static List<Node> places(int file, List<Node> nodes, int replicas) {
        List<Node> others = new ArrayList<>(nodes);
        Collections.rotate(others, -file);
        List<Node> places = new ArrayList<>(List.of(others.remove(0)));
        while (places.size() < replicas && !others.isEmpty()) {
            String lastRack = places.get(places.size() - 1).rack();
            boolean staysInRack = places.size() == 2;
            List<Node> suitable = others.stream()
                    .filter(node -> node.rack().equals(lastRack) == staysInRack)
                    .toList();
            List<Node> choices = suitable.isEmpty() ? others : suitable;
            Node chosen = choices.get(file / nodes.size() % choices.size());
            places.add(chosen);
            others.remove(chosen);
        }
        return places;
    }

    private static long copy(Path file, DistributedFileSystem hdfs, String to, InetSocketAddress[] places)
            throws IOException {
        try (OutputStream out = hdfs.createFile(new org.apache.hadoop.fs.Path(to))
                .recursive()
                .replication((short) places.length)
                .favoredNodes(places)
                .build()) {
            return Files.copy(file, out);
        }
    }
}
