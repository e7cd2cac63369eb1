package io.foreflow.hook.twins;

/** Commands that begin and end a fault. They are given the data's directory, the spindle's, and the agent's process if there is one. */
enum Fault {
    NONE(":", ":"),
    VANISH("mv $DATA $DATA.away", "mv $DATA.away $DATA"),
    REFUSE_ACCESS("chmod 0 $DATA", "chmod 755 $DATA"),
    PAUSE_AGENT("${AGENT:+kill -STOP $AGENT}", "${AGENT:+kill -CONT $AGENT}"),
    KILL_AGENT("${AGENT:+kill -KILL $AGENT}", ":"),
    HANG("kill -STOP $(cat $SPINDLE/pid)", "sleep 7; kill -CONT $(cat $SPINDLE/pid)"),
    FAIL_READS("kill -USR1 $(cat $SPINDLE/pid)", "kill -USR2 $(cat $SPINDLE/pid)"),
    FILL("! fallocate -l 1G $SPINDLE/mnt/filler", "rm $SPINDLE/mnt/filler"),
    UNMOUNT("umount -l $SPINDLE/mnt", "mount /dev/$(cat $SPINDLE/name) $SPINDLE/mnt");

    final String begin;
    final String end;

    Fault(String begin, String end) {
        this.begin = begin;
        this.end = end;
    }
}
