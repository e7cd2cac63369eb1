import java.io.*;
import java.net.URI;
import java.nio.file.Files;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.NameNode;

/** Stage HOME ROUNDS SWITCHES plays one host's part of three map stages, with the reads that the night's tasks were seen to make. */
public class Stage {
    static final int FILES = 48;
    static FileSystem hdfs;
    static String home;
    static boolean keepsFooters;
    static long patienceNanos;
    static final int OUTPUT_BYTES = 23_000_000;
    static final Libc LIBC = com.sun.jna.Native.load("c", Libc.class);
    static final Queue<Future<Integer>> WRITES = new ConcurrentLinkedQueue<>();
    static final ExecutorService[] WRITERS = {
        Executors.newSingleThreadExecutor(), Executors.newSingleThreadExecutor(), Executors.newSingleThreadExecutor()
    };

    interface Task {
        void run(int file) throws Exception;
    }

    static void read(int file, double... megabytes) throws Exception {
        Path path = new Path("/t" + file);
        long size = hdfs.getFileStatus(path).getLen();
        try (FSDataInputStream in = hdfs.open(path)) {
            for (int back : new int[] {8, 3200, 3600, 5800}) {
                in.seek(size - back);
                in.readFully(new byte[Math.min(back, 400)]);
            }
            for (int i = 0; i < megabytes.length; i += 2) {
                in.readFully((long) (megabytes[i] * 1e6), new byte[(int) (megabytes[i + 1] * 1e6)]);
            }
        }
    }

    static void wide(int task, Random random) throws Exception {
        for (int file : new int[] {2 * task, 2 * task + 1}) {
            read(file, 0, 0.1, 0.2, 0.12, 0.5, 11);
            Thread.sleep(150);
        }
        int disk = random.nextInt(3);
        String output = home + "/d" + disk + "/mnt/out" + task;
        Files.write(java.nio.file.Path.of(output), new byte[OUTPUT_BYTES]);
        long finished = System.nanoTime();
        WRITES.add(WRITERS[disk].submit(() -> write(disk, output, finished)));
    }

    public interface Libc extends com.sun.jna.Library {
        int open(String path, int flags);

        int close(int file);

        int sync_file_range(int file, long offset, long length, int flags);
    }

    /** With a patience, a slice goes only while the disk has no read, until the output has waited so long. */
    static int write(int disk, String output, long finished) throws Exception {
        String name = Files.readString(java.nio.file.Path.of(home + "/d" + disk + "/name")).trim();
        java.nio.file.Path inFlight = java.nio.file.Path.of("/sys/block/" + name + "/inflight");
        int file = LIBC.open(output, 0);
        long at = 0;
        while (at < OUTPUT_BYTES && System.nanoTime() - finished < patienceNanos) {
            if (Files.readString(inFlight).trim().startsWith("0 ")) {
                LIBC.sync_file_range(file, at, 2 << 20, 2);
                Thread.sleep(at == 0 ? 20 : 33);
                at += 2 << 20;
            } else {
                Thread.sleep(5);
            }
        }
        LIBC.sync_file_range(file, 0, 0, 2);
        return LIBC.close(file);
    }

    static void narrow(int file) throws Exception {
        read(file, 0.3, 0.2, 2, 1.5, 6, 0.06, 9, 0.9);
        Thread.sleep(100);
    }

    static Future<String> stage(String name, int from, int to, long seed, Task task) {
        return CompletableFuture.supplyAsync(() -> {
            List<Callable<Object>> all = new ArrayList<>();
            for (int i = from; i < to; i++) {
                int number = i;
                all.add(() -> { task.run(number); return 0; });
            }
            Collections.shuffle(all, new Random(seed));
            ExecutorService slots = Executors.newFixedThreadPool(3);
            long began = System.nanoTime();
            try {
                for (Future<Object> each : slots.invokeAll(all)) each.get();
                if (name.startsWith("wide")) for (Future<Integer> each : WRITES) each.get();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
            slots.shutdown();
            return String.format(" %s %.2f", name, (System.nanoTime() - began) / 1e9);
        }, work -> new Thread(work).start());
    }

    static void evict() throws Exception {
        new ProcessBuilder("python3", home + "/../evict.py", home, "" + keepsFooters).inheritIO().start().waitFor();
    }

    public static void main(String[] args) throws Exception {
        home = args[0];
        keepsFooters = args[2].contains("keep");
        patienceNanos = args[2].contains("meter") ? 1_000_000_000L * Integer.parseInt(args[2].replaceAll("\\D", "")) : 0;
        org.apache.hadoop.metrics2.lib.DefaultMetricsSystem.setMiniClusterMode(true);
        Configuration settings = new Configuration();
        settings.set("fs.defaultFS", "hdfs://127.0.0.1:0");
        settings.set("dfs.datanode.hostname", "localhost");
        for (String key : new String[] {"namenode.http-", "datanode.", "datanode.http.", "datanode.ipc."}) {
            settings.set("dfs." + key + "address", "127.0.0.1:0");
        }
        NameNode.format(settings);
        FileSystem.setDefaultUri(settings, URI.create("hdfs://" + new NameNode(settings).getHostAndPort()));
        DataNode.createDataNode(new String[0], settings);
        hdfs = FileSystem.get(settings);
        while (hdfs.getStatus().getCapacity() == 0) Thread.sleep(20);
        for (int i = 0; i < 2 * FILES; i++) {
            try (OutputStream out = hdfs.create(new Path("/t" + i), (short) 1)) {
                out.write(new byte[11_550_000 + 1000 * i]);
            }
        }
        for (long round = 0; round <= Integer.parseInt(args[1]); round++) {
            Random random = new Random(round);
            evict();
            String line = stage("wide", 0, FILES / 2, round, task -> wide(task, random)).get();
            evict();
            line += stage("narrow", FILES, 2 * FILES, round, Stage::narrow).get();
            evict();
            Future<String> beside = stage("narrow-beside", FILES, 2 * FILES, round, Stage::narrow);
            line += stage("wide-beside", 0, FILES / 2, round, task -> wide(task, random)).get() + beside.get();
            System.out.println((round == 0 ? "WARM" : "ROUND") + line);
        }
        Runtime.getRuntime().halt(0);
    }
}
