package io.foreflow.controller.roster;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.Bar;
import io.foreflow.wire.roster.Charter;
import io.foreflow.wire.roster.Member;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The shut-outs in a charter. They only ever grow, and so does each one's list of keys. */
final class Bars {
    private Bars() {}

    /**
     * Adds a shut-out of this name and of its hosts' keys, under the charter's last voiding. Their other keys go too, unless another
     * machine serves with one, as an image's original does, or the same one has gone back to it.
     */
    static Charter add(Charter charter, String name, List<Member> members) {
        Bar.Builder bar = Bar.newBuilder().setName(name).setVoiding(charter.getVoiding());
        members.stream()
                .flatMap(member -> Stream.concat(Stream.of(member), member.getPredecessorsList().stream()))
                .filter(member -> member.getName().equalsIgnoreCase(name))
                .forEach(lost -> {
                    bar.addKeyDigests(lost.getKeyDigest()).addSiteKeyDigests(lost.getSiteKeyDigest());
                    lost.getOtherKeyDigestsList().stream()
                            .filter(key -> members.stream()
                                    .noneMatch(other -> other.getKeyDigest().equals(key)
                                            && other.getState() == Member.State.SERVING
                                            && (!other.getAddress().equals(lost.getAddress())
                                                    || !other.getSuperseded())))
                            .forEach(bar::addKeyDigests);
                });
        return merge(charter, Charter.newBuilder().addBars(bar).build());
    }

    /** Adds a key, which a host of this name had after that voiding, to the name's standing shut-outs that came later. */
    static Charter addKey(Charter charter, String name, ByteString key, long voiding) {
        Charter.Builder known = Charter.newBuilder();
        charter.getBarsList().stream()
                .filter(bar -> stands(bar, name) && voiding < bar.getVoiding())
                .forEach(bar -> known.addBars(bar.toBuilder().addKeyDigests(key)));
        return known.getBarsCount() == 0 ? charter : merge(charter, known.build());
    }

    /** Adds a shut-out of this key whose name has been let in already. */
    static Charter addLifted(Charter charter, String name, ByteString key) {
        return merge(
                charter,
                Charter.newBuilder()
                        .addBars(Bar.newBuilder()
                                .setName(name)
                                .addKeyDigests(key)
                                .setLifted(true))
                        .build());
    }

    /** Whether a standing shut-out has this host's name, and its key if it has one. */
    static boolean cover(Charter charter, Member member) {
        ByteString key = member.getKeyDigest();
        return charter.getBarsList().stream()
                .anyMatch(bar -> stands(bar, member.getName())
                        && (key.isEmpty() || bar.getKeyDigestsList().contains(key)));
    }

    /** The hosts, in the states that this charter leaves them. */
    static List<Member> enforce(Charter charter, List<Member> members) {
        Roster roster = new Roster(0, members, charter);
        return members.stream()
                .map(member -> {
                    if (roster.barsName(member.getName())) {
                        return member.toBuilder()
                                .setState(Member.State.SHUT_OUT)
                                .build();
                    }
                    Member free = member.toBuilder().clearShutOutAs().build();
                    return member.getState() == Member.State.SHUT_OUT || roster.barsKey(member.getKeyDigest())
                            ? released(free)
                            : free;
                })
                .toList();
    }

    /** The entry, with no key that may speak as it. */
    static Member released(Member member) {
        return member.toBuilder()
                .setState(Member.State.RETIRED)
                .clearKeyDigest()
                .build();
    }

    /** Lifts the name's shut-outs, and those that came with them. */
    static Charter lift(Charter charter, String name) {
        List<Bar> named = charter.getBarsList().stream()
                .filter(bar -> bar.getName().equalsIgnoreCase(name))
                .toList();
        Charter.Builder lifted = charter.toBuilder();
        lifted.getBarsBuilderList().stream()
                .filter(bar -> bar.getName().equalsIgnoreCase(name)
                        || named.stream()
                                .anyMatch(its -> its.getVoiding() == bar.getVoiding()
                                        && !Collections.disjoint(
                                                its.getSiteKeyDigestsList(), bar.getSiteKeyDigestsList())))
                .forEach(bar -> bar.setLifted(true));
        return lifted.build();
    }

    /** The first, with all that the second has voided, shut out and let in. */
    static Charter merge(Charter own, Charter other) {
        Map<String, Bar> all = new LinkedHashMap<>();
        Stream.concat(own.getBarsList().stream(), other.getBarsList().stream())
                .forEach(bar -> all.compute(
                        bar.getVoiding() + " " + bar.getName(),
                        (id, known) -> unite(known == null ? bar : known, bar)));
        return own.toBuilder()
                .setVoiding(Math.max(own.getVoiding(), other.getVoiding()))
                .clearBars()
                .addAllBars(all.values())
                .build();
    }

    private static boolean stands(Bar bar, String name) {
        return !bar.getLifted() && bar.getName().equalsIgnoreCase(name);
    }

    private static Bar unite(Bar one, Bar other) {
        return Bar.newBuilder()
                .setName(one.getName())
                .setVoiding(one.getVoiding())
                .addAllKeyDigests(unite(one.getKeyDigestsList(), other.getKeyDigestsList()))
                .addAllSiteKeyDigests(unite(one.getSiteKeyDigestsList(), other.getSiteKeyDigestsList()))
                .setLifted(one.getLifted() || other.getLifted())
                .build();
    }

    private static List<ByteString> unite(List<ByteString> some, List<ByteString> others) {
        return Stream.concat(some.stream(), others.stream())
                .filter(digest -> !digest.isEmpty())
                .distinct()
                .toList();
    }
}
