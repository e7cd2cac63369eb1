package io.foreflow.common.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.foreflow.common.DiskAccess;
import io.foreflow.common.DurableFile;
import io.foreflow.common.Json;
import io.foreflow.common.model.NodeId;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's record of whom it trusted and refused when it last ran, so that an authority's file which is stale lets nobody
 * in at its next start either. It is in the node's directory, or else beside its key, and in a {@link SpareFolder} while it
 * cannot be read or written there. A start goes by all that it finds. A node that starts unable to write
 * either may have been unable before, so neither its record nor the lack of one says who is shut out.
 */
final class AcceptedTrust {
    private static final Logger LOG = LoggerFactory.getLogger(AcceptedTrust.class);

    static final String NAME = "accepted-trust.json";

    /** Two seconds' worth, in which a tool that is at work on the folder can finish. */
    static final int LACKING_SAVES_MAX = 8;

    /** @param dropped the authorities that must never be trusted again */
    record Memory(List<X509Certificate> trusted, Set<X509Certificate> dropped, KnownShutOuts shutOuts) {
        /** Whether it refuses all that the other does. */
        boolean covers(Memory other) {
            return and(other).equals(this);
        }

        /** Refuses all that either does. It trusts whom this one does, unless the other has dropped them. */
        Memory and(Memory other) {
            List<X509Certificate> kept = trusted.stream()
                    .filter(authority -> !other.dropped.contains(authority))
                    .toList();
            return new Memory(
                    kept.isEmpty() ? other.trusted : kept,
                    Stream.concat(dropped.stream(), other.dropped.stream()).collect(toUnmodifiableSet()),
                    shutOuts.and(other.shutOuts));
        }
    }

    /** @param failure why the node's usual place may hold a record that is not among them */
    private record Found(Map<Path, Memory> records, Optional<IOException> failure) {}

    private record Stored(List<byte[]> trusted, List<byte[]> dropped, Map<String, Set<BigInteger>> shutOuts) {
        Stored {
            dropped = List.copyOf(dropped);
            shutOuts = Map.copyOf(shutOuts);
            if (trusted.isEmpty()) {
                throw new IllegalArgumentException("it names no authority");
            }
        }
    }

    private final Path file;
    /** The place for a node with no directory of its own. Tools that deliver certificates may mirror or swap that folder. */
    private final Path besideKey;

    private final SpareFolder spare;
    private final String spareName;
    /** Each is logged once. A reading that was given up may still be running. */
    private final Set<Path> damaged = ConcurrentHashMap.newKeySet();

    private List<Path> sources = List.of();
    private Path written;
    private Optional<Memory> saved = Optional.empty();
    private boolean unread;
    private int lackingSaves;
    private volatile boolean unwritable;

    /** {@code shared} is a folder that any user can write, and that outlasts a reboot. */
    AcceptedTrust(TlsFiles files, NodeId node, Optional<Path> directory, Path shared) {
        Path key = files.key().toAbsolutePath();
        // Other nodes' keys may be in the same folder, and other clusters' nodes on the same machine.
        besideKey = key.resolveSibling(node + "." + NAME);
        spareName = UUID.nameUUIDFromBytes(key.normalize().toString().getBytes(UTF_8)) + "." + node + "." + NAME;
        spare = new SpareFolder(shared);
        file = directory.map(own -> own.resolve(NAME)).orElse(besideKey);
        written = file;
    }

    static AcceptedTrust of(TlsFiles files, NodeId node, Optional<Path> directory) {
        return new AcceptedTrust(files, node, directory, SpareFolder.USUAL);
    }

    /** Where records were found, for a message. */
    String sources() {
        return sources.stream().map(Path::toString).collect(joining(" and "));
    }

    /** Waits a second at most. Call it before the first {@link #save}. */
    Optional<Memory> load() {
        Found found;
        try {
            found = DiskAccess.within(1, this::find);
        } catch (IOException e) {
            found = new Found(Map.of(), Optional.of(e));
        }
        found.failure.ifPresent(cause ->
                LOG.warn("Cannot read {}, so for now it does not say who is shut out: {}", file, cause.toString()));
        return take(found);
    }

    /** Call it after {@link #load}. Waits a second at most for each place, and for no sync. */
    void tryWriting() {
        unwritable = (unread
                        || !takesFiles(() ->
                                Files.createDirectories(file.toAbsolutePath().resolveSibling(""))))
                && !takesFiles(spare::create);
    }

    /** Why its node can admit nobody, from a failed {@link #tryWriting} until a {@link #save} succeeds. Safe from any thread. */
    Optional<String> findFault() {
        return unwritable
                ? Optional.of("this node admits nobody while it cannot record who is shut out. Let it write " + file
                        + ", or in " + spare.shared())
                : Optional.empty();
    }

    /** What {@link #load} could not read, as soon as it can be. It may block. */
    Optional<Memory> loadLate() {
        return unread
                ? Optional.of(find()).filter(found -> found.failure.isEmpty()).flatMap(this::take)
                : Optional.empty();
    }

    /** Does nothing if the record is up to date. It may block, so it needs a thread of its own. */
    void save(Memory memory) {
        // Nothing else is at work in the node's own directory.
        boolean watched = (file.equals(besideKey) && !unread) || !written.equals(file);
        lackingSaves = watched && lacks(memory) ? lackingSaves + 1 : 0;
        boolean lost = lackingSaves >= LACKING_SAVES_MAX;
        // What could not be read may refuse more than this node knows to, so only a later change replaces it.
        if (saved.map(last -> !last.equals(memory)).orElse(!unread) || ((lost || unwritable) && !unread)) {
            write(memory);
        }
        saved = Optional.of(memory);
        if (unread && (lost || written.equals(file))) {
            writeSpare(memory, new IOException("it could not be read, and is left as it is"));
        }
        unwritable = false;
    }

    private static boolean takesFiles(Callable<Path> folder) {
        try {
            return DiskAccess.within(1, () -> {
                Path trial = Files.createTempFile(folder.call(), NAME + ".", ".new");
                try {
                    // A full disk may still take an empty file.
                    Files.write(trial, new byte[1]);
                } finally {
                    Files.delete(trial);
                }
                return true;
            });
        } catch (IOException e) {
            return false;
        }
    }

    private Optional<Memory> take(Found found) {
        unread = found.failure.isPresent();
        sources = List.copyOf(found.records.keySet());
        saved = Optional.ofNullable(found.records.get(file));
        return found.records.values().stream().reduce(Memory::and);
    }

    /** The newest first. A node that has been given a directory goes on from the record that it kept without one. */
    private Found find() {
        Map<Path, Memory> records = new LinkedHashMap<>();
        Optional<IOException> failure = Optional.empty();
        for (Path place : Stream.concat(findSpare().stream(), Stream.of(file, besideKey))
                .distinct()
                .toList()) {
            try {
                read(place).ifPresent(memory -> records.put(place, memory));
            } catch (IOException e) {
                failure = place.equals(file) ? Optional.of(e) : failure;
            }
        }
        return new Found(records, failure);
    }

    private Optional<Path> findSpare() {
        return spare.find().map(folder -> folder.resolve(spareName));
    }

    /** Whether the record has gone from its folder, or an older or a damaged one has taken its place. */
    private boolean lacks(Memory memory) {
        try {
            return (!written.equals(file) || Files.isDirectory(file.resolveSibling("")))
                    && read(written).filter(record -> record.covers(memory)).isEmpty();
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Empty if it is missing or damaged, which no second reading would mend. */
    private Optional<Memory> read(Path record) throws IOException {
        if (Files.notExists(record)) {
            return Optional.empty();
        }
        Optional<Memory> memory = parse(Pem.textOf(record));
        if (memory.isEmpty() && damaged.add(record)) {
            LOG.warn("{} is damaged, so it does not say who is shut out", record);
        }
        return memory;
    }

    /** Empty unless {@link #format} wrote it. */
    static Optional<Memory> parse(String text) {
        try {
            Stored stored = Json.MAPPER.readerFor(Stored.class).readValue(text);
            return Optional.of(new Memory(
                    decode(stored.trusted()),
                    Set.copyOf(decode(stored.dropped())),
                    new KnownShutOuts(stored.shutOuts())));
        } catch (IOException | CertificateException | RuntimeException e) {
            return Optional.empty();
        }
    }

    private void write(Memory memory) {
        try {
            DurableFile.write(file, format(memory));
        } catch (IOException e) {
            writeSpare(memory, e);
            return;
        }
        written = file;
        unread = false;
        findSpare().map(Path::toFile).ifPresent(File::delete);
    }

    private void writeSpare(Memory memory, IOException why) {
        try {
            Path place = spare.create().resolve(spareName);
            // A start that gave up on a slow disk has not read this one either.
            Memory all = unread ? read(place).map(memory::and).orElse(memory) : memory;
            DurableFile.write(place, format(all));
            if (!written.equals(place)) {
                LOG.info(
                        "Recording who is shut out in {}, since {} cannot be written: {}", place, file, why.toString());
            }
            written = place;
        } catch (IOException e) {
            e.addSuppressed(why);
            // A draft's name differs each time, and would have each attempt logged.
            throw new IllegalStateException("cannot write " + file + ", or in " + spare.shared(), e);
        }
    }

    static String format(Memory memory) {
        try {
            return Json.MAPPER.writeValueAsString(new Stored(
                    encode(memory.trusted()),
                    encode(memory.dropped()),
                    memory.shutOuts().byAuthority()));
        } catch (IOException | CertificateEncodingException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<X509Certificate> decode(List<byte[]> encoded) throws CertificateException {
        List<X509Certificate> authorities = new ArrayList<>();
        for (byte[] bytes : encoded) {
            authorities.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(bytes)));
        }
        return authorities;
    }

    private static List<byte[]> encode(Collection<X509Certificate> authorities) throws CertificateEncodingException {
        List<byte[]> encoded = new ArrayList<>();
        for (X509Certificate authority : authorities) {
            encoded.add(authority.getEncoded());
        }
        return encoded;
    }
}
