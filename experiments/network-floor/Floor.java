import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** What a network can carry to and from one machine, with no TLS, disk or decoding. See README.md. */
public class Floor {
    static final int PORT = 7690;
    static final byte[] FILLER = new byte[16 << 20];
    static final ExecutorService THREADS = Executors.newCachedThreadPool();

    /** A connection to an echoing machine. */
    record Peer(DataInputStream in, DataOutputStream out) {
        Peer(Socket socket) throws IOException {
            this(
                    new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 18)),
                    new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16)));
            socket.setTcpNoDelay(true);
        }

        void ask(int sentBytes, int answerBytes) throws IOException {
            out.writeInt(sentBytes);
            out.writeInt(answerBytes);
            out.writeLong(System.nanoTime());
            out.write(FILLER, 0, sentBytes);
            out.flush();
        }

        /** Returns the round trip in nanoseconds. */
        long answer(int answerBytes) throws IOException {
            long askedNanos = in.readLong();
            in.skipNBytes(answerBytes);
            return System.nanoTime() - askedNanos;
        }
    }

    public static void main(String[] args) throws Exception {
        if (args.length == 0) {
            echo();
        }
        List<Peer> followers = connect(args[0]);
        List<Peer> racks = connect(args[1]);
        for (int perSecond : new int[] {5_000, 5_000, 20_000, 40_000, 60_000, 80_000, 120_000}) {
            packets(racks, perSecond);
        }
        for (int bytes : new int[] {0, 2, 4, 7, 10}) {
            int total = 400_000 * bytes;
            System.out.printf(
                    "%2d bytes a transfer: in %s; to both followers %s; out %s%n",
                    bytes, burst(racks, 0, total / racks.size()), burst(followers, total, 0), burst(racks, total / racks.size(), 0));
        }
        System.exit(0);
    }

    static void echo() throws IOException {
        ServerSocket server = new ServerSocket(PORT);
        while (true) {
            Peer peer = new Peer(server.accept());
            THREADS.submit(() -> {
                while (true) {
                    int sentBytes = peer.in.readInt();
                    int answerBytes = peer.in.readInt();
                    long askedNanos = peer.in.readLong();
                    peer.in.skipNBytes(sentBytes);
                    peer.out.writeLong(askedNanos);
                    peer.out.write(FILLER, 0, answerBytes);
                    peer.out.flush();
                }
            });
        }
    }

    static List<Peer> connect(String hosts) throws IOException {
        List<Peer> peers = new ArrayList<>();
        for (String host : hosts.split(",")) {
            peers.add(new Peer(new Socket(host, PORT)));
        }
        return peers;
    }

    /** Small messages at a steady rate for two seconds, whether or not they are answered. */
    static void packets(List<Peer> racks, int perSecond) throws Exception {
        int count = 2 * perSecond / racks.size();
        long gapNanos = 2_000_000_000L / count;
        List<Future<long[]>> trips = new ArrayList<>();
        for (Peer rack : racks) {
            long startNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(gapNanos);
            THREADS.submit(() -> {
                for (int i = 0; i < count; i++) {
                    LockSupport.parkNanos(startNanos + i * gapNanos - System.nanoTime());
                    rack.ask(48, 48);
                }
                return null;
            });
            trips.add(THREADS.submit(() -> {
                long[] nanos = new long[count];
                for (int i = 0; i < count; i++) {
                    nanos[i] = rack.answer(48);
                }
                return nanos;
            }));
        }
        List<Long> all = new ArrayList<>();
        for (Future<long[]> trip : trips) {
            Arrays.stream(trip.get()).forEach(all::add);
        }
        System.out.printf("%,7d messages a second each way: round trip %s%n", perSecond, spread(all));
    }

    /** Thirty times, one exchange with every peer at once, until the last has answered. */
    static String burst(List<Peer> peers, int sentBytes, int answerBytes) throws Exception {
        List<Long> all = new ArrayList<>();
        for (int run = 0; run < 30; run++) {
            Thread.sleep(30);
            long startNanos = System.nanoTime();
            for (Future<Long> done : THREADS.invokeAll(peers.stream()
                    .<Callable<Long>>map(peer -> () -> {
                        peer.ask(sentBytes, answerBytes);
                        return peer.answer(answerBytes);
                    })
                    .toList())) {
                done.get();
            }
            all.add(System.nanoTime() - startNanos);
        }
        return spread(all);
    }

    static String spread(List<Long> nanos) {
        Collections.sort(nanos);
        return String.format("p50 %.1f p99 %.1f ms", nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6);
    }
}
