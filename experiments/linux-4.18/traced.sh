#!/bin/bash
# Stands in for the foreflow command in a kit. It records every system call and path that Foreflow uses,
# and fails the calls that came after Linux 4.18, whose last was number 334.
newer=pidfd_send_signal,io_uring_setup,io_uring_enter,io_uring_register,open_tree,move_mount,fsopen,fsconfig,fsmount,fspick
newer+=,pidfd_open,clone3,close_range,openat2,pidfd_getfd,faccessat2,process_madvise,epoll_pwait2,mount_setattr,quotactl_fd
newer+=,landlock_create_ruleset,landlock_add_rule,landlock_restrict_self,memfd_secret,process_mrelease,futex_waitv,set_mempolicy_home_node
# These are the most frequent, and older than Linux 2.6.28.
frequent=futex,read,write,writev,epoll_wait,clock_gettime,clock_nanosleep,sched_yield,close,lseek,pread64,getrusage
exec strace --follow-forks --seccomp-bpf --trace="!$frequent" --inject="$newer:error=ENOSYS" --string-limit=0 \
    --output="trace.$$" "$(dirname "$0")/../foreflow/foreflow" "$@"
