package io.foreflow.controller.planner.demand;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GangWidthTest {
    @Test
    void theWidthIsTheMedianOfTheProposalsAndChangesOnlyWhenFarOff() {
        GangWidth width = new GangWidth();
        assertThat(width.choose()).isZero();

        width.proposed(0, 4);
        width.proposed(1, 10);
        width.proposed(2, 100);
        assertThat(width.choose()).isEqualTo(10);

        width.proposed(1, 12);
        assertThat(width.choose()).isEqualTo(10);
        width.proposed(1, 5);
        assertThat(width.choose()).isEqualTo(5);
    }
}
