package io.foreflow.hook.door;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlacesTest {
    private final Places<Integer> places = new Places<>();
    private final int[] taken = new int[8];

    @Test
    void usersWhoCameFirstGiveWayUntilAllHaveAsMany() {
        for (int uid = 0; uid < 4; uid++) {
            takeAll(uid);
        }
        assertThat(taken).startsWith(128, 128, 128, 128);

        for (int turn = 4; turn < 24; turn++) {
            takeAll(turn % taken.length);
        }

        assertThat(taken).containsOnly(Places.ALL_MAX / taken.length);
    }

    private void takeAll(int uid) {
        while (places.makeRoom(uid, evicted -> taken[evicted]--)) {
            places.add(uid, uid);
            taken[uid]++;
        }
    }
}
