package io.foreflow.controller.roster;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.ClusterPolicy;
import io.foreflow.wire.roster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Merges a host's copy of a lost roster with the leader's, which is older and may have taken other hosts since the loss. */
final class Restoration {
    private Restoration() {}

    /** Forgotten hosts come back as retired, with their keys, and with their numbers unless those have been taken. */
    static Roster merge(Roster own, Roster lost) {
        long tokenRevocation = lost.policy().getTokenRevocation();
        ClusterPolicy policy = Revocations.merge(own.policy(), lost.policy());
        for (Member member : lost.members()) {
            policy = Revocations.addKey(policy, member.getName(), member.getKeyDigest(), tokenRevocation);
        }
        List<Member> members = new ArrayList<>(Revocations.enforce(policy, withoutStrangers(own, lost)));
        Set<ByteString> lostKeys = keysOf(lost.members());
        for (int number = 0; number < Math.min(members.size(), lost.members().size()); number++) {
            members.set(number, aged(members.get(number), lost.members().get(number)));
        }
        Set<ByteString> keys = keysOf(members);
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        members.stream().filter(Restoration::hasKey).map(Member::getName).forEach(names::add);

        List<Member> displaced = new ArrayList<>();
        for (Member member : lost.members()) {
            Member forgotten = keys.contains(member.getKeyDigest()) || names.contains(member.getName())
                    ? Revocations.released(member)
                    : member.toBuilder()
                            .setState(Member.State.RETIRED)
                            .setSinceSeconds(member.getState() == Member.State.RETIRED ? member.getSinceSeconds() : 0)
                            .setRevokedFrom(tokenRevocation + 1)
                            .build();
            if (member.getNumber() >= members.size()) {
                append(members, forgotten);
            } else if (hasKey(forgotten)) {
                Member present = members.get(member.getNumber());
                // A copy that is behind on token revocations cannot show that a retired host's number was given away.
                boolean isTaken = present.getState() != Member.State.RETIRED
                        || (hasKey(present)
                                && (lostKeys.contains(present.getKeyDigest())
                                        || tokenRevocation < own.policy().getTokenRevocation()));
                if (isTaken || !present.getRackName().equals(member.getRackName())) {
                    displaced.add(forgotten);
                } else {
                    members.set(
                            member.getNumber(),
                            forgotten.toBuilder().setRack(present.getRack()).build());
                }
            }
        }
        displaced.forEach(member -> append(members, member));
        return new Roster(own.version(), members, policy);
    }

    /** Puts out whoever has joined, since the loss, with a token or a certificate that the lost roster would have refused. */
    private static List<Member> withoutStrangers(Roster own, Roster lost) {
        long tokenRevocation = lost.policy().getTokenRevocation();
        if (tokenRevocation <= own.policy().getTokenRevocation()) {
            return own.members();
        }
        Set<ByteString> known = keysOf(lost.members());
        Set<ByteString> revokedSiteKeys = lost.standingRevocations()
                .flatMap(revocation -> revocation.getSiteKeyDigestsList().stream())
                .collect(Collectors.toSet());
        return own.members().stream()
                .map(member -> {
                    boolean hadNoRight = (member.getRevokedFrom() > 0 && member.getRevokedFrom() <= tokenRevocation)
                            || revokedSiteKeys.contains(member.getSiteKeyDigest());
                    return hadNoRight && !known.contains(member.getKeyDigest()) ? Revocations.released(member) : member;
                })
                .toList();
    }

    /** The entry loses a key that it had lost in the copy, as by a reinstallation or a move to another rack. */
    private static Member aged(Member entry, Member copy) {
        if (copy.getGeneration() <= entry.getGeneration()) {
            return entry;
        }
        Member aged = entry.toBuilder().setGeneration(copy.getGeneration()).build();
        return copy.getName().equalsIgnoreCase(entry.getName())
                        && !copy.getKeyDigest().equals(entry.getKeyDigest())
                ? Revocations.released(aged)
                : aged;
    }

    private static void append(List<Member> members, Member member) {
        Member.Builder place = RosterRules.newPlace(members, member.getRackName());
        members.add(member.toBuilder()
                .setNumber(place.getNumber())
                .setRack(place.getRack())
                .build());
    }

    private static Set<ByteString> keysOf(List<Member> members) {
        return members.stream().map(Member::getKeyDigest).collect(Collectors.toSet());
    }

    private static boolean hasKey(Member member) {
        return !member.getKeyDigest().isEmpty();
    }
}
