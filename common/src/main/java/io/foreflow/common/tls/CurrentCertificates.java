package io.foreflow.common.tls;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Decides how much of a running node's changed files it takes up. The authority's file and the node's own pair are judged
 * apart, so that a fault in one never keeps out the other. A shut-out or the dropping of an authority is never undone,
 * since a file that undoes one is stale or cut. It locks itself, but never while it reads a file.
 */
final class CurrentCertificates {
    private final TlsFiles files;
    private final String subject;
    private final Set<X509Certificate> dropped = new HashSet<>();
    private KnownShutOuts known;
    private Certificates held;

    /** The files when they were last found to be sound and in use. Judging them checks signatures, which takes milliseconds. */
    private Map<Path, Pem> settled = Map.of();

    /** {@code subject} is the name that a new certificate must have, such as CN=agent7. */
    CurrentCertificates(Certificates first, String subject) {
        this.files = first.files();
        this.subject = subject;
        this.known = KnownShutOuts.NONE.and(first.trust());
        this.held = first;
    }

    /**
     * For a start. What the node refused when it last ran stays refused. An unrelated authority is taken up only together
     * with a certificate that it has signed.
     */
    synchronized Certificates resume(AcceptedTrust.Memory earlier, Consumer<String> faults) {
        Certificates found = held;
        settled = Map.of();
        known = earlier.shutOuts();
        dropped.addAll(earlier.dropped());
        held = found.trusting(new Trust(earlier.trusted(), known.addTo(Set.of(), earlier.trusted())));
        Certificates next = found.trusting(judge(found.trust(), faults));
        hold(chooseBetweenHeldAnd(next));
        return held;
    }

    /** A file that knows the newest authority counts even if it drops the one that signed this node's own pair. */
    private Certificates chooseBetweenHeldAnd(Certificates next) {
        List<X509Certificate> trusted = held.trust().authorities();
        if (next.isSigned() || next.trust().knows(trusted.get(0))) {
            return next;
        } else if (trusted.stream().noneMatch(next.trust()::knows)) {
            // Another cluster's file would shut out this cluster's nodes of the same names.
            return held;
        }
        // It is from before a change.
        return held.isSigned() ? keepingAuthorities(next.trust()) : next;
    }

    private Certificates keepingAuthorities(Trust file) {
        return held.trusting(new Trust(held.trust().authorities(), file.shutOuts()));
    }

    synchronized Certificates held() {
        return held;
    }

    synchronized AcceptedTrust.Memory memory() {
        return new AcceptedTrust.Memory(held.trust().authorities(), Set.copyOf(dropped), known);
    }

    /** {@code faults} is told why something was not taken up. */
    Certificates reread(Instant now, Consumer<String> faults) {
        Map<Path, Pem> read = new HashMap<>();
        for (Path file : List.of(files.authority(), files.certificate(), files.key())) {
            tolerate(() -> Pem.read(file), faults).ifPresent(pem -> read.put(file, pem));
        }
        return takeUpIfChanged(read, now, faults);
    }

    private synchronized Certificates takeUpIfChanged(Map<Path, Pem> read, Instant now, Consumer<String> faults) {
        if (!read.equals(settled)) {
            Certificates before = held;
            List<String> found = new ArrayList<>();
            takeUp(read, now, found::add);
            found.forEach(faults);
            settled = found.isEmpty() && held.equals(before) ? read : Map.of();
        }
        return held;
    }

    private void takeUp(Map<Path, Pem> read, Instant now, Consumer<String> faults) {
        Trust trust = Optional.ofNullable(read.get(files.authority()))
                .flatMap(authority -> tolerate(() -> Trust.of(authority), faults))
                .map(file -> judge(file, faults))
                .orElse(held.trust());
        Certificates ownPair = held.trusting(trust);
        Pem certificate = read.get(files.certificate());
        Pem key = read.get(files.key());
        Certificates next = certificate == null || key == null
                ? ownPair
                : tolerate(() -> new Certificates(files, certificate.certificates(), key.key(), trust), faults)
                        .filter(pair -> pair.equals(ownPair) || isSound(pair, now, faults))
                        .orElse(ownPair);
        if (held.isSigned() && !next.isSigned()) {
            faults.accept(files.certificate() + " is not signed by " + files.authority());
        }
        hold(chooseBetweenHeldAnd(next));
    }

    private void hold(Certificates next) {
        noteDropped(next.trust().authorities());
        known = known.and(next.trust());
        held = next;
    }

    private Trust judge(Trust file, Consumer<String> faults) {
        noteDroppedUnseen(file.authorities());
        held.trust().authorities().stream().filter(file::hasDropped).forEach(dropped::add);
        List<X509Certificate> kept = file.authorities().stream()
                .filter(authority -> !dropped.contains(authority))
                .toList();
        List<X509Certificate> trusted = kept.isEmpty() ? held.trust().authorities() : kept;
        ShutOuts shutOuts = known.addTo(
                file.shutOuts().serials(),
                Stream.concat(file.authorities().stream(), trusted.stream()).toList());
        if (!kept.equals(file.authorities())
                || !shutOuts.serials().equals(file.shutOuts().serials())) {
            faults.accept(files.authority()
                    + " is older than the one in use, or cut short: it would let in what was shut out");
        }
        return new Trust(trusted, shutOuts);
    }

    private boolean isSound(Certificates pair, Instant now, Consumer<String> faults) {
        String name = pair.own().getSubjectX500Principal().getName();
        Optional<String> fault = name.equals(subject)
                ? pair.findFault(now)
                : Optional.of(files.certificate() + " is for " + name + ", not " + subject);
        fault.ifPresent(faults);
        return fault.isEmpty();
    }

    /** Only in favour of the newest: a stale file from before a change lacks the newest, which must be able to return. */
    private void noteDropped(List<X509Certificate> kept) {
        if (kept.contains(held.trust().authorities().get(0))) {
            drop(held.trust().authorities(), kept);
        }
    }

    /**
     * For a node that missed a change. An authority is only ever added in front, so one that a file lists after a known
     * one, and that this node does not trust, was dropped before the node got its present file.
     */
    private void noteDroppedUnseen(List<X509Certificate> listed) {
        List<X509Certificate> trusted = held.trust().authorities();
        drop(
                listed.stream()
                        .dropWhile(authority -> !trusted.contains(authority) && !dropped.contains(authority))
                        .toList(),
                trusted);
    }

    /** All that are not kept, unless they are dated after the first, as in a file that was put together by hand. */
    private void drop(List<X509Certificate> newestFirst, List<X509Certificate> kept) {
        newestFirst.stream()
                .filter(authority -> !kept.contains(authority)
                        && !authority
                                .getNotBefore()
                                .toInstant()
                                .isAfter(newestFirst.get(0).getNotBefore().toInstant()))
                .forEach(dropped::add);
    }

    private interface Reading<T> {
        T read() throws IOException;
    }

    private static <T> Optional<T> tolerate(Reading<T> reading, Consumer<String> faults) {
        try {
            return Optional.of(reading.read());
        } catch (IOException e) {
            faults.accept(String.valueOf(Certificates.unreadable(e).getMessage()));
        } catch (BadInputException e) {
            faults.accept(String.valueOf(e.getMessage()));
        }
        return Optional.empty();
    }
}
