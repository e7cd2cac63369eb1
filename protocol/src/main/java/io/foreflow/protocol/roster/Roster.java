package io.foreflow.protocol.roster;

import io.foreflow.wire.roster.Charter;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.RosterChange;
import java.util.ArrayList;
import java.util.List;

/**
 * The hosts that have joined and who is shut out, as of one entry of the replicated log.
 *
 * @param members in order of number, with no gaps
 */
public record Roster(long version, List<Member> members, Charter charter) {
    public static final Roster EMPTY = new Roster(0, List.of(), Charter.getDefaultInstance());

    public Roster with(RosterChange change) {
        List<Member> next = new ArrayList<>(members);
        for (Member member : change.getMembersList()) {
            if (member.getNumber() < next.size()) {
                next.set(member.getNumber(), member);
            } else {
                next.add(member);
            }
        }
        return new Roster(change.getVersion(), List.copyOf(next), change.hasCharter() ? change.getCharter() : charter);
    }

    /** What leads to this roster from an earlier version of it. */
    public RosterChange since(long earlier) {
        RosterChange.Builder change = RosterChange.newBuilder().setVersion(version);
        if (earlier < version) {
            members.stream().filter(member -> member.getVersion() > earlier).forEach(change::addMembers);
        }
        return (charter.getVersion() > earlier ? change.setCharter(charter) : change).build();
    }
}
