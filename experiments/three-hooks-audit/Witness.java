import java.io.ByteArrayInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.RandomAccessFile;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javassist.ClassPool;
import javassist.CtClass;

/** A Java agent that times each request on both sides of the hook, in an unmodified server. It judges nothing. */
public class Witness implements ClassFileTransformer {
    private static final long HOLD_MICROS_MIN = 2000;
    private static final String LOOP = "io.netty.util.internal.ThreadExecutorMap.currentExecutor()";
    private static final Map<Object, Long> CAME = Collections.synchronizedMap(new IdentityHashMap<>());

    /** An event loop's last two ticks. It went through all its tasks after the earlier one, so it was not stuck then. */
    private static final ThreadLocal<long[]> TICKS = new ThreadLocal<>();

    private static final ThreadLocal<Object> IN_HAND = new ThreadLocal<>();
    private static final Pattern DISK = Pattern.compile("/\\d\\d/mnt/");

    private static PrintStream record;
    private static String node;

    public static void premain(String name, Instrumentation jvm) throws IOException {
        node = name;
        record = new PrintStream(new FileOutputStream("records/" + name + "." + now() + ".jsonl"));
        jvm.addTransformer(new Witness());
        Thread watch = new Thread(Witness::watch);
        watch.setDaemon(true);
        watch.start();
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        if (name == null || !name.matches("org/apache/spark/network/\\w+/(MessageDecoder|TransportChannelHandler|ChunkFetchSuccess)"
                + "|org/apache/hadoop/mapred/Fadvised(FileRegion|ChunkedFile)|io/netty/.*/(ChunkedWriteHandler|DefaultFileRegion)"
                + "|.*/DataNodeSites")) {
            return null;
        }
        try {
            CtClass type = ClassPool.getDefault().makeClass(new ByteArrayInputStream(bytes));
            switch (type.getSimpleName()) {
                case "MessageDecoder" -> {
                    for (var method : type.getDeclaredMethods("decode")) {
                        if (method.getReturnType() != CtClass.voidType) {
                            method.insertAfter("Witness.came($_, " + LOOP + ");");
                        }
                    }
                }
                case "TransportChannelHandler" -> type.getDeclaredMethod("acceptInboundMessage").insertBefore("Witness.went($1, $0);");
                case "ChunkFetchSuccess" -> type.getDeclaredConstructors()[0].insertAfter("Witness.answers($2);");
                case "ChunkedWriteHandler" -> type.getDeclaredMethod("write").insertBefore("Witness.went($2, $0);");
                case "DataNodeSites" -> {
                    for (String site : List.of("readBegins", "sending")) {
                        type.getDeclaredMethod(site).insertBefore("Witness.came(Thread.currentThread(), null);");
                        type.getDeclaredMethod(site).insertAfter("Witness.went(Thread.currentThread(), Thread.currentThread());");
                    }
                }
                case "DefaultFileRegion" -> type.getDeclaredMethod("deallocate").insertBefore("Witness.went($0, $0);");
                default -> {
                    type.getDeclaredConstructors()[0].insertAfter("Witness.came($0, " + LOOP + "); Witness.reads($0, $0.identifier);");
                    // A hold also ends when its reducer hangs up, and the file is closed.
                    for (var close : type.getDeclaredMethods("close")) {
                        close.insertBefore("Witness.went($0, $0);");
                    }
                }
            }
            return type.toBytecode();
        } catch (Exception e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
            return null;
        }
    }

    public static void came(Object request, ScheduledExecutorService loop) {
        if (loop != null && TICKS.get() == null) {
            long[] ticks = {now(), now()};
            TICKS.set(ticks);
            loop.scheduleWithFixedDelay(() -> {
                long now = now();
                if (now - ticks[0] > 40_000) {
                    note("late_tick", ticks[1], now, awake(ticks[0]));
                }
                ticks[0] = ticks[1];
                ticks[1] = now;
            }, 10, 10, TimeUnit.MILLISECONDS);
        }
        CAME.put(request, now());
    }

    public static void went(Object request, Object connection) {
        Long since = CAME.remove(request);
        IN_HAND.set(request);
        long now = now();
        if (since != null && now - since >= HOLD_MICROS_MIN) {
            note("held", since, now, awake(TICKS.get() == null ? now : TICKS.get()[0])
                    + identity("request", request) + identity("connection", connection));
        }
    }

    /** Spark makes an answer on the thread that has just been given its request. */
    public static void answers(Object block) {
        reads(IN_HAND.get(), block);
    }

    public static void reads(Object request, Object file) {
        Matcher disk = DISK.matcher(String.valueOf(file));
        if (disk.find()) {
            note("located", now(), now(), identity("request", request) + ",\"file\":\"" + disk.group() + "\"");
        }
    }

    private static String identity(String key, Object object) {
        return ",\"" + key + "\":" + System.identityHashCode(object);
    }

    /**
     * Publishes whether a request has been held for 30 ms, and records stalls: this thread waking late, as in a garbage collection, or the
     * kernel keeping the hook's timer, which is ready to run, from a core.
     */
    private static void watch() {
        try (var holding = new RandomAccessFile("holding/" + node, "rw")) {
            Path timer = null;
            for (long before = now(), queued = 0; ; Thread.sleep(5)) {
                holding.seek(0);
                holding.write(isHolding() ? 1 : 0);
                timer = timer == null ? findTimer() : timer;
                long waited = timer == null ? 0 : Long.parseLong(Files.readString(timer).split(" ")[1]) / 1000;
                long now = now();
                long stall = Math.max(now - before - 5000, waited - queued);
                if (stall > 10_000) {
                    note("stall", now - stall, now, "");
                }
                before = now;
                queued = waited;
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean isHolding() {
        synchronized (CAME) {
            return CAME.values().stream().anyMatch(since -> since < now() - 30_000);
        }
    }

    private static Path findTimer() {
        try (var tasks = Files.list(Path.of("/proc/self/task"))) {
            for (Path task : tasks.toList()) {
                if (Files.readString(task.resolve("comm")).equals("foreflow-hook\n")) {
                    return task.resolve("schedstat");
                }
            }
        } catch (IOException threadEnded) {
            // The next look will do.
        }
        return null;
    }

    private static String awake(long at) {
        return ",\"awake_us\":" + at + ",\"thread\":" + Thread.currentThread().getId();
    }

    private static long now() {
        return System.currentTimeMillis() * 1000;
    }

    private static void note(String event, long from, long to, String more) {
        record.print("{\"at_us\":%d,\"node\":\"%s\",\"event\":\"%s\",\"from_us\":%d%s}%n".formatted(to, node, event, from, more));
    }
}
