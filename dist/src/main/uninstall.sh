#!/bin/sh
# Undoes `install` on this machine. It restarts no server of the framework, and cuts no fetch.
# It can be stopped anywhere, and running it again finishes the work.
set -eu

usage="usage: uninstall [--purge] [--no-hook] [DIR...]
  DIR        a directory of Spark's or Hadoop's settings that has the hook's option. The agent's, those of running
             servers, /etc/hadoop/conf and /etc/spark/conf are found without it
  --purge    also delete the settings, the keys, the controller's history of nights and Foreflow's users
  --no-hook  leave the framework's files alone, as when other hosts share them"
home=/opt/foreflow
launchers='org\.apache\.(spark\.(deploy\.worker\.Worker|executor\.)|hadoop\.yarn\.server\.nodemanager\.NodeManager)'
mention='^[^#]*(-javaagent:[^ ]*foreflow|foreflow["'\'']? hook|-Dforeflow\.hook)'
# Hosts may share the framework's directory.
draft=$(uname -n).new

fail() {
    echo "uninstall: $1" >&2
    exit 2
}

find_java() {
    pgrep -f "^[^ ]*java .*$1" || true
}

directories() {
    printf '%s\n' "$given" /etc/hadoop/conf /etc/spark/conf
    sed -En "s/^framework_conf: *[\"']?([^\"'#\r]*[^\"'# \r]).*/\1/p" /etc/foreflow/agent.yaml 2>/dev/null | sed 's|^[^/]|/etc/foreflow/&|'
    for pid in self $(find_java 'org\.apache\.(spark\.deploy|hadoop\.(hdfs|yarn)\.server)\.'); do
        tr '\0' '\n' 2>/dev/null <"/proc/$pid/environ" | sed -En 's/^(HADOOP|YARN|SPARK)_CONF_DIR=//p'
    done
}

# The files that give a JVM the hook, each once and by its real name.
hooked_files() {
    directories | while IFS= read -r directory; do
        for file in "$directory"/*-env.sh "$directory"/*-site.xml "$directory/spark-defaults.conf"; do
            [ -z "$directory" ] || ! grep -Eqs "$mention|^\s*hook=/.*/foreflow-hook\.jar" "$file" || readlink -f -- "$file"
        done
    done | sort -u
}

# unhooked FILE: prints it without the lines of `install` and of the manual, and without the hook's options in any other line.
# install puts an empty line before each of its own.
unhooked() {
    case $1 in *.xml) cat "$1" && return ;; esac
    # shellcheck disable=SC2016
    sed -Ez '
        :again
        s/(^|\n)\n?if \[ -r \S*foreflow-hook\.jar \]; then export \w+="\$\{\w+:-[^}\n]*\} -javaagent:\S*"; fi\r?(\n|$)/\1/
        s/(^|\n)\n?export \w+="\$\{\w+:-\} -Dforeflow\.hook\.tasks=true"\r?(\n|$)/\1/
        s/(^|\n)hook=\S*foreflow-hook\.jar\r?\n(if \[ -r \$hook \]; then export \w+="\$\w+ -javaagent:\$hook=[^" ]*( -Dforeflow\.hook\S*)?"; fi\r?(\n|$))+/\1/
        t again' "$1" | sed -E '/^\s*#/! s/ ?(-javaagent:[[:alnum:]\/._-]*foreflow-hook\.jar(=[[:alnum:]\/.:_-]*)?|-Dforeflow\.hook\.\w+=\w+)//g'
}

unhook() {
    cp -af "$1" "$1.$draft"
    unhooked "$1" >"$1.$draft"
    sync "$1.$draft"
    mv -f "$1.$draft" "$1"
    echo "Took the hook out of $1."
}

remove_node() {
    unit=/etc/systemd/system/foreflow-$1.service
    [ -e "$unit" ] || return 0
    systemctl disable --quiet --now "foreflow-$1"
    rm -rf "$unit.d" "$unit"
    systemctl daemon-reload
    echo "Stopped and removed foreflow-$1."
}

# Java does not start if its option names a jar that has gone, and a task may be launched with that option at any moment.
tasks_need_jar() {
    [ -z "$in_defaults" ] || return 0
    [ -e "$home/tasks-have-the-hook" ] || return 1
    for pid in $(find_java "$launchers"); do
        [ -z "$(find "/proc/$pid/fd" -lname '*/foreflow-hook.jar*' 2>/dev/null)" ] || return 0
    done
    return 1
}

# remove_release FOLDER KEPT: only its own files go, since the operator may have put keys there. KEPT is a pattern.
remove_release() (
    cd "$1"
    awk '{ print $2 }' SHA256SUMS | grep -Evx "uninstall|$2" | xargs -r rm -f --
    [ -n "$2" ] || rm -f tasks-have-the-hook uninstall SHA256SUMS
    find "$1" -depth -type d -empty -delete
    [ -n "$2" ] || [ ! -e "$1" ] || echo "Left $1, which has files that are not Foreflow's."
)

# The script is read whole before it deletes itself.
main() {
    purge='' hook=yes given='' in_defaults=''
    for argument; do
        case $argument in
        --purge) purge=yes ;;
        --no-hook) hook='' ;;
        -h | --help) echo "$usage" && exit ;;
        -*) fail "$usage" ;;
        *)
            [ -d "$argument" ] || fail "$argument is no directory"
            given=$(printf '%s\n' "$given" "$(readlink -f -- "$argument")")
            ;;
        esac
    done
    [ "$(id -u)" = 0 ] || fail "run this as root"
    cd /

    # Everything is checked before anything is changed.
    files=$(hooked_files)
    IFS='
'
    for file in $files; do
        case $file in */spark-defaults.conf) in_defaults=yes ;; esac
        [ -n "$hook" ] || continue
        [ -w "${file%/*}" ] || fail "cannot change $file. Take the hook out of it yourself, or give --no-hook"
        # shellcheck disable=SC2016
        ! left=$(unhooked "$file" | grep -E "$mention"'|^[^#]*-javaagent:\$\{?hook') ||
            fail "$file gives the hook in a way of its own, so take that out first: $left"
    done
    # shellcheck disable=SC2086
    if [ -d "$home" ] && { [ -n "$in_defaults$(find_java '(foreflow\.hook\.tasks=true|foreflow-hook\.jar.* org\.apache\.spark\.executor\.)')" ] ||
        grep -Eqs '^[^#]*foreflow\.hook\.tasks=true' $files /dev/null; }; then
        touch "$home/tasks-have-the-hook"
    fi
    for file in $files; do [ -z "$hook" ] || unhook "$file"; done
    unset IFS

    remove_node agent
    remove_node controller
    ! nft list table inet foreflow_marks >/dev/null 2>&1 || nft delete table inet foreflow_marks
    if [ -n "$purge" ]; then
        rm -rf /etc/foreflow /var/lib/foreflow-agent /var/lib/foreflow-controller /var/tmp/foreflow-trust-*
        for user in foreflow foreflow-agent; do
            ! id $user >/dev/null 2>&1 || userdel $user || echo "uninstall: the user $user stays" >&2
        done
    elif [ -e /etc/foreflow ]; then
        echo "Kept /etc/foreflow, /var/lib/foreflow-* and Foreflow's users, with which install restores this host. --purge deletes them."
    fi

    kept=''
    if tasks_need_jar; then kept='agent/foreflow-hook.*\.jar'; else rm -rf /run/foreflow; fi
    [ "$(readlink /usr/local/bin/foreflow)" != "$home/foreflow" ] || rm /usr/local/bin/foreflow
    rm -rf /var/tmp/foreflow-classes.* /dev/shm/foreflow-classes.*
    for release in "$home"-* "$home"; do
        [ -L "$release" ] || ! grep -qs ' agent/foreflow-hook\.jar$' "$release/SHA256SUMS" || remove_release "$release" "$kept"
    done
    if [ -n "$kept" ]; then
        echo "Kept the hook's jar, since tasks here may still be started with it. It does nothing without an agent."
        echo "Run $home/uninstall again once the worker or NodeManager has been restarted, and today's applications have ended."
    else
        [ ! -L "$home" ] || rm "$home"
        echo "Foreflow is removed. A hook that a server has loaded does nothing, and goes at that server's next restart."
    fi
}

main "$@"
