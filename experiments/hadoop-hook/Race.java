import com.sun.jna.Function;
import java.io.*;
import java.lang.reflect.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import java.util.zip.CRC32;
import org.apache.hadoop.io.ReadaheadPool;
import org.apache.hadoop.io.nativeio.NativeIO;
import org.apache.hadoop.mapreduce.security.SecureShuffleUtils;
import org.apache.hadoop.mapreduce.security.token.JobTokenSecretManager;
import org.apache.hadoop.mapreduce.task.reduce.ShuffleHeader;

/** The three parts of race.sh: a job's files, its ShuffleHandler, and reducers that only fetch and check. */
public class Race {
    static final String JOB = "1700000000000_0001";
    static final String SECRET = "secret";
    static final int MAPS = Integer.getInteger("maps");
    static final int REDUCERS = Integer.getInteger("reducers");
    static final int MEAN_BYTES = Integer.getInteger("kb") * 1000;
    static final long SEED = Long.getLong("seed");

    public static void main(String[] args) throws Exception {
        switch (args[0]) {
            case "write" -> write(Path.of(args[1]));
            case "serve" -> serve(args[1]);
            default -> fetch(args[1]);
        }
    }

    static String name(int map) {
        return "attempt_%s_m_%06d_0".formatted(JOB, map);
    }

    /** From a fifth of the mean to nine fifths. */
    static byte[] block(int map, int reducer) {
        SplittableRandom random = new SplittableRandom(SEED << 40 | (long) map << 20 | reducer);
        byte[] bytes = new byte[random.nextInt(MEAN_BYTES / 5, MEAN_BYTES / 5 * 9)];
        random.nextBytes(bytes);
        return bytes;
    }

    static void write(Path local) throws IOException {
        for (int map = 0; map < MAPS; map++) {
            Path directory = Files.createDirectories(
                    local.resolve("usercache/user/appcache/application_" + JOB + "/output/" + name(map)));
            ByteBuffer index = ByteBuffer.allocate(24 * REDUCERS + 8);
            try (DataOutputStream out = new DataOutputStream(Files.newOutputStream(directory.resolve("file.out")))) {
                for (int reducer = 0; reducer < REDUCERS; reducer++) {
                    byte[] block = block(map, reducer);
                    index.putLong(out.size()).putLong(block.length).putLong(block.length);
                    out.write(block);
                }
            }
            CRC32 checksum = new CRC32();
            checksum.update(index.array(), 0, index.position());
            Files.write(directory.resolve("file.out.index"), index.putLong(checksum.getValue()).array());
        }
    }

    /** Maven Central has no libhadoop, so Hadoop's own read-ahead and dropping of pages get their one system call from here. */
    static void serve(String local) throws Exception {
        Function advise = Function.getFunction("c", "posix_fadvise");
        Field number = FileDescriptor.class.getDeclaredField("fd");
        Field pool = ReadaheadPool.class.getDeclaredField("instance");
        Constructor<?> newPool = ReadaheadPool.class.getDeclaredConstructor();
        AccessibleObject.setAccessible(new AccessibleObject[] {number, pool, newPool}, true);
        pool.set(null, newPool.newInstance());
        NativeIO.POSIX.setCacheManipulator(new NativeIO.POSIX.CacheManipulator() {
            final Set<Integer> seen = ConcurrentHashMap.newKeySet();

            @Override
            public void posixFadviseIfPossible(String name, FileDescriptor file, long offset, long length, int advice) {
                if (seen.add(advice)) {
                    System.err.println("first advice " + advice);
                }
                try {
                    advise.invokeInt(new Object[] {number.get(file), offset, length, advice});
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException(e);
                }
            }
        });
        NativeIO.POSIX.POSIX_FADV_WILLNEED = 3;
        NativeIO.POSIX.POSIX_FADV_DONTNEED = 4;
        io.foreflow.hook.rig.ShuffleHandlerMain.main(new String[] {local, SECRET});
    }

    /** Reducers start in order. Each asks for 20 maps at a time, in an order of its own, as Hadoop's do. */
    static void fetch(String server) throws Exception {
        ExecutorService slots = Executors.newFixedThreadPool(Integer.getInteger("slots"));
        long startNanos = System.nanoTime();
        try {
            for (Future<?> reducer : IntStream.range(0, REDUCERS)
                    .mapToObj(number -> slots.submit(() -> reduce(server, number)))
                    .toList()) {
                reducer.get();
            }
        } finally {
            slots.shutdownNow();
        }
        System.out.printf("%.1f%n", (System.nanoTime() - startNanos) / 1e9);
    }

    static Void reduce(String server, int reducer) throws IOException {
        List<Integer> maps = IntStream.range(0, MAPS).boxed().collect(Collectors.toList());
        Random random = new Random(reducer);
        Collections.shuffle(maps, random);
        for (int first = 0; first < MAPS; ) {
            List<Integer> some = maps.subList(first, Math.min(MAPS, first + 20));
            URL url = new URL(server + "/mapOutput?job=job_" + JOB + "&reduce=" + reducer + "&map="
                    + some.stream().map(Race::name).collect(Collectors.joining(",")));
            URLConnection request = url.openConnection();
            request.setReadTimeout(Integer.getInteger("timeout", 180_000));
            request.addRequestProperty("UrlHash", SecureShuffleUtils.hashFromString(
                    SecureShuffleUtils.buildMsgFrom(url), JobTokenSecretManager.createSecretKey(SECRET.getBytes())));
            request.addRequestProperty("name", "mapreduce");
            request.addRequestProperty("version", "1.0.0");
            try (DataInputStream in = new DataInputStream(request.getInputStream())) {
                for (int map : some) {
                    new ShuffleHeader().readFields(in);
                    // As one does that is short of memory.
                    if (random.nextInt(100) < Integer.getInteger("abandon", 0)) {
                        break;
                    }
                    first++;
                    byte[] expected = block(map, reducer);
                    byte[] got = new byte[expected.length];
                    in.readFully(got);
                    if (!Arrays.equals(got, expected)) {
                        throw new IOException("reducer " + reducer + " got wrong bytes of map " + map);
                    }
                }
            }
        }
        return null;
    }
}
