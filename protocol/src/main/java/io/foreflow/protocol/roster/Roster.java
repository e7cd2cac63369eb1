package io.foreflow.protocol.roster;

import com.google.protobuf.ByteString;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Trust;
import io.foreflow.wire.roster.ClusterPolicy;
import io.foreflow.wire.roster.Extent;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Revocation;
import io.foreflow.wire.roster.RosterChange;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The hosts that have joined and who is shut out, as of one entry of the replicated log.
 *
 * @param members in order of number, with no gaps
 */
public record Roster(long version, List<Member> members, ClusterPolicy policy) {
    public static final Roster EMPTY = new Roster(0, List.of(), ClusterPolicy.getDefaultInstance());

    public static final int RULE_CAPACITY = 4000;

    public Roster with(RosterChange change) {
        List<Member> next = new ArrayList<>(members);
        for (Member member : change.getMembersList()) {
            if (member.getNumber() < next.size()) {
                next.set(member.getNumber(), member);
            } else {
                next.add(member);
            }
        }
        return new Roster(change.getVersion(), List.copyOf(next), change.hasPolicy() ? change.getPolicy() : policy);
    }

    /** What leads to this roster from an earlier version of it. */
    public RosterChange since(long earlier) {
        RosterChange.Builder change = RosterChange.newBuilder().setVersion(version);
        if (earlier < version) {
            members.stream().filter(member -> member.getVersion() > earlier).forEach(change::addMembers);
        }
        return (policy.getVersion() > earlier ? change.setPolicy(policy) : change).build();
    }

    /** Takes a pass over the hosts, so keep the result. */
    public int checksum() {
        CRC32C sum = new CRC32C();
        sum.update(since(0).toByteArray());
        return (int) sum.getValue();
    }

    /** Takes a pass over the hosts and parses certificates, so keep the result. */
    public Extent extent() {
        return Extent.newBuilder()
                .setHosts(members.size())
                .setGenerations(
                        members.stream().mapToLong(Member::getGeneration).sum())
                .setTokenRevocation(policy.getTokenRevocation())
                .setRevocations(Trust.parseShared(policy.getTrust())
                        .map(trust -> trust.shutOuts().serials().size())
                        .orElse(0))
                .setLetIns(policy.getRevocationsCount()
                        - (int) standingRevocations().count())
                .build();
    }

    /** Whether a copy of that extent has something that this roster has lost. */
    public boolean isShortOf(Extent other) {
        return isShortOf(extent(), other);
    }

    public static boolean isShortOf(Extent own, Extent other) {
        return own.getHosts() < other.getHosts()
                || own.getTokenRevocation() < other.getTokenRevocation()
                || own.getRevocations() < other.getRevocations()
                || own.getLetIns() < other.getLetIns()
                || own.getGenerations() < other.getGenerations();
    }

    /** Whether the two are known to be of different clusters. */
    boolean isForeignTo(Roster other) {
        return !policy.getTrust().equals(other.policy.getTrust())
                && Trust.parseShared(policy.getTrust())
                        .flatMap(own ->
                                Trust.parseShared(other.policy.getTrust()).filter(its -> !own.isRelatedTo(its)))
                        .isPresent();
    }

    /** Takes a pass over the hosts, so keep the result. Steering needs a topology file, so this has one spine and no marks. */
    public Topology topology() {
        return new Topology(
                1,
                new Rate(policy.getNicBytesPerSecond()),
                new Rate(policy.getUplinkBytesPerSecond()),
                RULE_CAPACITY,
                members.stream()
                        .map(member -> new Topology.Host(
                                member.getName(),
                                member.getAddress(),
                                member.getRack(),
                                member.getState() != Member.State.SERVING))
                        .toList());
    }

    /** The host that has the number in an agent's certificate, whether or not it has that key. */
    public Optional<Member> numberedBy(X509Certificate certificate) {
        return Certificates.nodeOf(certificate)
                .filter(node -> node.role() == NodeId.Role.AGENT && node.index() < members.size())
                .map(node -> members.get(node.index()));
    }

    public Optional<Member> holderOf(PublicKey key) {
        ByteString digest = digestOf(key);
        return members.stream()
                .filter(member -> member.getKeyDigest().equals(digest))
                .findFirst();
    }

    /** The retired hosts whose numbers have gone to others, and whose names have not. They may return with their keys. */
    public Stream<Member> numberless() {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        members.forEach(member -> names.add(member.getName()));
        return predecessors()
                .filter(earlier -> !names.contains(earlier.getName()) && !revokesKey(earlier.getKeyDigest()));
    }

    public Stream<Member> predecessors() {
        return members.stream().flatMap(member -> member.getPredecessorsList().stream());
    }

    /** The shut-outs whose names have not been let in since. */
    public Stream<Revocation> standingRevocations() {
        return policy.getRevocationsList().stream().filter(revocation -> !revocation.getLifted());
    }

    public boolean revokesName(String name) {
        return standingRevocations().anyMatch(revocation -> revocation.getName().equalsIgnoreCase(name));
    }

    public boolean revokesKey(ByteString digest) {
        return policy.getRevocationsList().stream()
                .anyMatch(revocation -> revocation.getKeyDigestsList().contains(digest));
    }

    /** Where hosts join by themselves, an agent is admitted only if it is listed with its key. */
    public Optional<String> objectionTo(X509Certificate peer) {
        ByteString key = digestOf(peer.getPublicKey());
        Optional<Member> member = numberedBy(peer);
        if (revokesKey(key)) {
            return Optional.of("has been shut out");
        } else if (member.isEmpty()) {
            return Certificates.nodeOf(peer)
                    .filter(node -> node.role() == NodeId.Role.AGENT
                            && !policy.getAuthorities().isEmpty())
                    .map(node -> "is not in the roster");
        } else if (!member.get().getKeyDigest().equals(key)) {
            return Optional.of("is no longer that host");
        }
        return member.filter(own -> own.getState() == Member.State.SHUT_OUT).map(own -> "has been shut out");
    }

    public static ByteString digestOf(PublicKey key) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
