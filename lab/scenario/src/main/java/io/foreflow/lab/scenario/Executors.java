package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;

/** An application's own slots on every host. Its jobs share them evenly, for maps and reducers alike. */
public record Executors(
        @Setting("Jobs that give the same name and slots share them.")
        String application,

        @Setting(value = "Tasks that it runs at once on one host.", min = 1)
        int slots) {}
