import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/**
 * Writes, syncs, appends to and reads files, of which one in five is erasure-coded. Once the faults are over, it reads
 * back every byte that was acknowledged. Its arguments are its host, and "watch" if it should also ask for the order of
 * replicas all the time.
 */
public final class HdfsClient {
    private static final int MB = 1 << 20;
    private static final int FILE_BYTES_MAX = 20 * MB;
    private static final Map<Path, Integer> ACKNOWLEDGED = new ConcurrentHashMap<>();
    private static DistributedFileSystem files;

    private interface Step {
        void take(Random random, int number) throws Exception;
    }

    public static void main(String[] args) throws Exception {
        String host = args[0];
        files = (DistributedFileSystem) FileSystem.get(new Configuration());
        files.enableErasureCodingPolicy("RS-3-2-1024k");
        files.mkdirs(new Path("/coded"));
        files.setErasureCodingPolicy(new Path("/coded"), "RS-3-2-1024k");
        List<Thread> threads = new ArrayList<>();
        threads.add(repeat(host + "w", 4000, (random, n) -> write(random, host + "-" + n, n % 5 == 4)));
        threads.add(repeat(host + "r", 500, (random, n) -> readAny(random)));
        if (args.length > 1) {
            threads.add(repeat(host, 20, (random, n) -> watch(host, new Path(Table.PATH, "part" + n % Table.FILES))));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        ACKNOWLEDGED.forEach((path, length) -> Record.call("audit", path.toString(), () -> read(path, 0, length)));
        Record.call("end", host, () -> "");
    }

    private static Thread repeat(String seed, int pauseMillis, Step step) {
        Thread thread = new Thread(() -> {
            Random random = new Random(seed.hashCode());
            try {
                for (int number = 0; !Record.isOver(); number++) {
                    step.take(random, number);
                    Thread.sleep(pauseMillis);
                }
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        });
        thread.start();
        return thread;
    }

    private static byte[] content(Path path, int length) {
        byte[] bytes = new byte[length];
        new Random(path.toString().hashCode()).nextBytes(bytes);
        return bytes;
    }

    private static void write(Random random, String name, boolean isCoded) {
        Path path = new Path(isCoded ? "/coded" : "/plain", name);
        byte[] bytes = content(path, MB + random.nextInt(FILE_BYTES_MAX - MB));
        int first = isCoded || random.nextBoolean() ? bytes.length : 1 + random.nextInt(bytes.length);
        boolean isWritten = Record.call("write", path.toString(), () -> {
            try (FSDataOutputStream out = files.create(path)) {
                out.write(bytes, 0, first / 2);
                if (!isCoded) {
                    out.hsync();
                    ACKNOWLEDGED.put(path, first / 2);
                }
                out.write(bytes, first / 2, first - first / 2);
            }
            return closed(path, first);
        });
        if (isWritten && first < bytes.length) {
            Record.call("append", path.toString(), () -> {
                try (FSDataOutputStream out = files.append(path)) {
                    out.write(bytes, first, bytes.length - first);
                }
                return closed(path, bytes.length);
            });
        }
    }

    private static String closed(Path path, int length) throws IOException {
        ACKNOWLEDGED.put(path, length);
        List<String> blocks = new ArrayList<>();
        for (BlockLocation block : files.getFileBlockLocations(path, 0, length)) {
            blocks.add(String.join(" ", block.getHosts()));
        }
        return Record.number("bytes", length) + Record.text("blocks", String.join(",", blocks));
    }

    private static void readAny(Random random) {
        List<Path> paths = new ArrayList<>(ACKNOWLEDGED.keySet());
        if (!paths.isEmpty()) {
            Path path = paths.get(random.nextInt(paths.size()));
            int length = ACKNOWLEDGED.get(path);
            int from = random.nextBoolean() ? 0 : random.nextInt(length + 1);
            Record.call("read", path.toString(), () -> read(path, from, length));
        }
    }

    /** As a stream if it is from the start, and else by position. */
    private static String read(Path path, int from, int to) throws IOException {
        byte[] got = new byte[to - from];
        try (FSDataInputStream in = files.open(path)) {
            if (from == 0) {
                in.readFully(got);
            } else {
                in.readFully(from, got);
            }
        }
        Record.require(Arrays.equals(got, 0, got.length, content(path, to), from, to), "other bytes than were written");
        return Record.number("bytes", got.length);
    }

    /** HDFS itself always puts the reader's own replica first, so a reply that does not has been steered. */
    private static void watch(String host, Path path) {
        Record.call("order", path.toString(), () -> {
            List<String> movedTo = new ArrayList<>();
            int fewest = Integer.MAX_VALUE;
            for (BlockLocation block : files.getFileBlockLocations(path, 0, Integer.MAX_VALUE)) {
                List<String> hosts = List.of(block.getHosts());
                if (hosts.indexOf(host) > 0) {
                    movedTo.add(hosts.get(0));
                }
                fewest = Math.min(fewest, (int) hosts.stream().distinct().count());
            }
            return Record.number("moved", movedTo.size()) + Record.text("to", String.join(" ", movedTo))
                    + Record.number("fewest", fewest);
        });
    }
}
