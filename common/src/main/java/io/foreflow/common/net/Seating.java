package io.foreflow.common.net;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Deals sockets out to loops by parties. A party's sockets share a loop, and a new party gets the loop that has the fewest. */
final class Seating {
    /** More than one machine opens. Such an address hides others, as a gateway's does, so its further sockets are spread. */
    private static final int SOCKETS_OF_ADDRESS_MAX = 8;

    record Seat(int loop, Object party, String address) {}

    /** Parties form anew when a loop comes into use, or it would get none. */
    private record Party(int number, int loops) {}

    private final int[] partiesByLoop;
    private final Map<Object, Integer> loopByParty = new HashMap<>();
    private final Map<Object, Integer> socketsByParty = new HashMap<>();
    private final Map<String, Integer> socketsByAddress = new HashMap<>();
    private Map<String, Integer> partyByAddress = Map.of();

    Seating(int loops) {
        partiesByLoop = new int[loops];
    }

    synchronized void keepTogether(Map<String, Integer> parties) {
        partyByAddress = parties;
    }

    synchronized Seat take(String address, int loopsInUse) {
        int loops = Math.min(partiesByLoop.length, loopsInUse);
        Integer number = partyByAddress.get(address);
        boolean isOneMachine = add(socketsByAddress, address, 1) <= SOCKETS_OF_ADDRESS_MAX;
        Object party = number != null && isOneMachine ? new Party(number, loops) : new Object();
        int loop = loopByParty.computeIfAbsent(party, absent -> IntStream.range(0, loops)
                .boxed()
                .min(Comparator.comparing(each -> partiesByLoop[each]))
                .orElseThrow());
        if (add(socketsByParty, party, 1) == 1) {
            partiesByLoop[loop]++;
        }
        return new Seat(loop, party, address);
    }

    synchronized void leave(Seat seat) {
        add(socketsByAddress, seat.address(), -1);
        if (add(socketsByParty, seat.party(), -1) == 0) {
            loopByParty.remove(seat.party());
            partiesByLoop[seat.loop()]--;
        }
    }

    private static <K> int add(Map<K, Integer> counts, K key, int change) {
        int count = counts.merge(key, change, Integer::sum);
        counts.remove(key, 0);
        return count;
    }
}
