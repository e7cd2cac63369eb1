#!/bin/sh
# Installs this release on this machine, and starts the nodes whose folders from `foreflow init` are named.
# Every file is replaced by a rename, so it can be stopped anywhere. Running it again finishes the work, and restarts those nodes.
set -eu
umask 022

usage="usage: install [--user USER] [--steer-tasks] [--namenode DIR] [--no-hook] FOLDER...
  FOLDER         'controller' or 'agent', as 'foreflow init' wrote them
  --user         who owns the shuffle files; by default, whoever runs the Spark worker or the NodeManager
  --steer-tasks  also put the hook in tasks' JVMs, so that map outputs and spills avoid slow and busy disks
  --namenode     put the hook in this host's NameNode, whose hadoop-env.sh is in DIR, so that HDFS avoids slow disks and full uplinks
  --no-hook      leave the framework's files and processes alone"
servers='org\.apache\.(spark\.deploy\.(worker\.Worker|ExternalShuffleService)|hadoop\.yarn\.server\.nodemanager\.NodeManager)'
name_nodes='org\.apache\.hadoop\.hdfs\.server\.namenode\.NameNode( |$)'
release=$(dirname -- "$(readlink -f -- "$0")")
home=/opt/foreflow
name_node_record=/etc/foreflow/namenode-directory
watch_seconds=10
draft=$(uname -n).new

fail() {
    echo "install: $1" >&2
    exit 2
}

# Java processes only, since a shell that has started a server may have the same words.
find_java() {
    pgrep -f "^[^ ]*java .*$1" || true
}

owners_of() {
    for pid in $(find_java "$1"); do stat -c %U "/proc/$pid" || true; done | sort -u
}

# run_as USER COMMAND...
run_as() (
    who=$1
    shift
    cd /
    if [ "$(id -u "$who")" = 0 ]; then "$@"; else runuser -u "$who" -- "$@"; fi
)

# field NAME TEXT: of what `foreflow setup` has printed. Only that command reads settings.
field() {
    printf '%s\n' "$2" | sed -n "s/^$1: //p"
}

require_java_for() {
    run_as "$1" "$java_home/bin/java" -version >/dev/null 2>&1 ||
        fail "the user $1 cannot run $java_home/bin/java; set JAVA_HOME to a Java that every user can read"
}

# settle FILE: gives its draft that name.
settle() {
    sync "$1.$draft"
    mv -f "$1.$draft" "$1"
}

# put FOLDER FILE OPTION...: copies it to /etc/foreflow, with those options of install(1). PATH may lead to this script by that name.
put() {
    from=$1/$2 to=/etc/foreflow/$2
    shift 2
    # A link leads to a file that the site keeps up, and a copy would miss its changes.
    [ "$(readlink -f -- "$to")" = "$to" ] || ! cmp -s "$from" "$to" || return 0
    command -p install -D "$@" "$from" "$to.$draft"
    settle "$to"
}

is_public() {
    case $1 in *.yaml | *.yml | *.json) return 0 ;; esac
    grep -q 'BEGIN CERTIFICATE' "$1" && ! grep -q 'PRIVATE KEY' "$1"
}

# files_of FOLDER NODE: what goes with its settings. That is init's files, and every file of the folder that the settings name.
files_of() {
    case $2 in
    controller) usual='authority.pem\nauthority.key' described=$of_controller ;;
    agent) usual=token.pem described=$of_agent ;;
    esac
    { printf '%b\n' "$usual"; field value "$described"; } | sort -u | while read -r word; do
        case $word in /* | *..*) continue ;; esac
        [ ! -f "$1/$word" ] || printf '%s\n' "$word"
    done
}

# require_whole FOLDER NODE: an empty file is what a copy that was cut short leaves.
require_whole() {
    files_of "$1" "$2" | while read -r file; do
        [ -s "$1/$file" ] || [ ! -s "/etc/foreflow/$file" ] || fail "$1/$file is empty; copy it again"
    done
}

# put_settings FOLDER NODE USER
put_settings() {
    files_of "$1" "$2" | while read -r file; do
        if is_public "$1/$file"; then put "$1" "$file" -m 644; else put "$1" "$file" -m 600 -o "$3"; fi
    done
    put "$1" "$2.yaml" -m 644
}

# File by file, since an executor's option needs the hook's jar to be there at every moment.
copy_release() {
    target=/opt/${release##*/}
    rm -rf "$target.new"
    mkdir "$target.new"
    # The operator may have put keys in the same folder.
    (cd "$release" && awk '{ print $2 }' SHA256SUMS | xargs cp --parents -t "$target.new" SHA256SUMS)
    chmod -R a+rX,go-w "$target.new"
    sync -f "$target.new"
    for jar in "$target"/lib/*.jar; do [ -e "$target.new/lib/${jar##*/}" ] || rm -f "$jar"; done
    (cd "$target.new" && find .) | while read -r file; do
        if [ -d "$target.new/$file" ]; then mkdir -p "$target/$file"; else mv -f "$target.new/$file" "$target/$file"; fi
    done
    rm -r "$target.new"
    [ "$target" = "$home" ] || ln -sfnT "$target" "$home"
    ln -sf "$home/foreflow" /usr/local/bin/foreflow
    echo "$home is now ${release##*/}."
}

# added_lines NEW OLD: what the old unit's service adds to the new one's, such as rights for tables. Some keys are lists, and may be repeated.
added_lines() {
    awk -F' *=' '
        { sub(/^[ \t]+/, ""); key = $1 ~ /^(Environment|ExecStartPre|ExecStopPost|ReadWritePaths|(State|Runtime)Directory)$/ ? $0 : $1 }
        NR == FNR { ours[key]; next }
        !continued && /^\[/ { section = $0 }
        !continued { keeps = section ~ /^\[Service]/ && /^[A-Za-z]+ *=/ && !(key in ours) &&
            !/^(Environment="JAVA_HOME=[^"]*"|RestartPreventExitStatus=2)$/ }
        keeps { print }
        { continued = /\\$/ }' "$1" "$2"
}

# earlier_unit NODE: the installed one, or else the one that uninstall has kept.
earlier_unit() {
    for file in "/etc/systemd/system/foreflow-$1.service" "/etc/foreflow/foreflow-$1.service.removed" /dev/null; do
        [ ! -e "$file" ] || { echo "$file" && return; }
    done
}

# start NODE USER LINE...
start() {
    name=foreflow-$1 runner=$2
    unit=/etc/systemd/system/$name.service earlier=$(earlier_unit "$1")
    shift 2
    ours=$(sed "s/^User=.*/User=$runner/" "$home/systemd/$name.service" && printf '%s\n' '' '[Service]' "Environment=\"JAVA_HOME=$java_home\"" "$@")
    {
        printf '%s\n' "$ours"
        printf '%s\n' "$ours" | added_lines - "$earlier"
    } >"$unit.$draft"
    settle "$unit"
    rm -f "/etc/foreflow/$name.service.removed"
    systemctl daemon-reload
    systemctl enable --quiet "$name"
    systemctl restart "$name"
    started="$started $name"
}

# If one does not, it is left in $name.
nodes_stay_up() {
    for _ in $(seq $((watch_seconds * 10))); do
        sleep 0.1
        for name in $started; do systemctl is-active --quiet "$name" || return 1; done
    done
}

# It cannot wait for a leader, since the other controllers may be installed after this one.
# A sound agent restarts once, if the cluster gives it another number than it had.
watch_nodes() {
    nodes_stay_up || { sleep 2 && nodes_stay_up; } || {
        journalctl --unit "$name" --lines 10 --output cat >&2 || true
        fail "$name does not stay up. Its log says why: journalctl -u $name"
    }
    for name in $started; do echo "Started $name, which has run for $watch_seconds s. Its log: journalctl -u $name"; done
}

# Jobs often run as the agent's user, so the authority's key has a user of its own.
install_controller() {
    put_settings "$1" controller foreflow
    start controller foreflow
}

install_agent() {
    put_settings "$1" agent "$user"
    "$home/foreflow" agent --check-here --config /etc/foreflow/agent.yaml
    # By this the agent knows to miss the NameNode's hook, and uninstall where to find its lines.
    if [ -n "$name_node" ]; then
        echo "$name_node" >"$name_node_record.$draft"
        settle "$name_node_record"
    fi
    # The agent's user may not make the hooks' directory, and /run is emptied at each boot.
    set --
    if [ ! -e "$meeting" ] && [ "$meeting" != /run/foreflow ]; then
        case $meeting in
        /run/* | /var/run/*) set -- "RuntimeDirectory=${meeting#*/run/}" ;;
        /*) command -p install -d -o "$user" "$meeting" ;;
        esac
    fi
    start agent "$user" "$@"
}

# add_hook SERVER DIR OPTION...: for that server's next start.
add_hook() {
    "$home/foreflow" setup hook "$@" --jar "$home/agent/foreflow-hook.jar" --dir "$meeting" --host "$(uname -n)"
}

load_hook() {
    add_hook "$server" "$conf" ${steer:+--steer-tasks}
    for pid in $(find_java "$servers"); do
        run_as "$user" "$home/foreflow" hook --dir "$meeting" --attach "$pid" ${steer:+--steer-tasks} ||
            echo "install: process $pid gets ${steer:+all of }the hook only when it is next started" >&2
    done
}

load_name_node_hook() {
    add_hook namenode "$name_node"
    for pid in $(find_java "$name_nodes"); do
        run_as "$(stat -c %U "/proc/$pid")" "$home/foreflow" hook --dir "$meeting" --attach "$pid" ||
            echo "install: process $pid gets the hook only when it is next started" >&2
    done
}

# Its lines follow a change of the agent's settings. Release 0.4.0 named its directory only in those, and only on a host with no disks.
renew_name_node_hook() {
    known=$(cat "$name_node_record" 2>/dev/null) || [ "$server" != none ] || known=$conf
    [ ! -d "$known" ] || add_hook namenode "$known" --only-renew
}

# One folder serves all hosts, so its settings may name disks that a NameNode's own host lacks. A worker that is only stopped has them.
fit_settings_to_host() {
    [ "$(field server "$of_agent")" != none ] && [ -z "$user$(find_java "$servers")" ] || return 0
    installed=''
    [ ! -e /etc/foreflow/agent.yaml ] || installed=$("$release/foreflow" setup agent /etc/foreflow/agent.yaml 2>/dev/null) || return 0
    case $(field server "$installed") in
    none) hadoop=${name_node:-$(field framework_conf "$installed")} ;;
    '') hadoop=$name_node ;;
    *) hadoop='' ;;
    esac
    [ -n "$hadoop" ] || return 0
    given=$(readlink -f -- "$agent")
    agent=$(mktemp -d)
    trap 'rm -r "$agent"' EXIT
    ln -s "$given"/* "$agent"
    rm "$agent/agent.yaml"
    "$release/foreflow" setup drop-disks "$given/agent.yaml" "$hadoop" >"$agent/agent.yaml"
    of_agent=$("$release/foreflow" setup agent "$agent/agent.yaml")
}

user='' hook=yes name_node='' steer='' controller='' agent='' started=''
while [ $# -gt 0 ]; do
    case $1 in
    --user) [ $# -gt 1 ] || fail "$usage" && user=$2 && shift ;;
    --steer-tasks) steer=yes ;;
    --namenode) [ $# -gt 1 ] || fail "$usage" && name_node=$(readlink -m -- "$2") && shift ;;
    --no-hook) hook='' ;;
    -h | --help) echo "$usage" && exit ;;
    -*) fail "$usage" ;;
    *)
        [ -f "$1/controller.yaml" ] || [ -f "$1/agent.yaml" ] || fail "$1 has neither controller.yaml nor agent.yaml"
        [ ! -f "$1/controller.yaml" ] || controller=$1
        [ ! -f "$1/agent.yaml" ] || agent=$1
        ;;
    esac
    shift
done

# Everything is checked before anything is changed, but for Foreflow's own users, whom a check needs,
# and the agent's credentials, which may be in /etc/foreflow already.
[ -n "$controller$agent" ] || fail "$usage"
[ -n "$hook" ] || [ -z "$steer" ] || fail "--steer-tasks works through the hook, so it cannot go with --no-hook"
[ -z "$name_node" ] || [ -n "$agent" ] || fail "a NameNode gets its advice from an agent on its host, so name the folder 'agent' too"
[ -z "$name_node" ] || [ -f "$name_node/hdfs-site.xml" ] || fail "--namenode takes Hadoop's configuration directory, and $name_node has no hdfs-site.xml"
[ "$(id -u)" = 0 ] || fail "run this as root"
[ -d /run/systemd/system ] || fail "this machine does not run systemd; see \"By hand\" in docs/install.md"
(cd "$release" && sha256sum --check --strict --quiet SHA256SUMS) || fail "$release is incomplete or damaged; copy it again"
java=$(command -v "${JAVA_HOME:+$JAVA_HOME/bin/}java") && "$release/foreflow" --version >/dev/null ||
    fail "Foreflow needs Java 17 or newer, on PATH or at JAVA_HOME"
java_home=$(dirname -- "$(dirname -- "$java")")
printf '%s\n' "$("$home/foreflow" --version 2>/dev/null)" "$("$release/foreflow" --version)" | sort -VC ||
    fail "$home is newer than this release. Run $home/install or, to go back, first move that link back"
if [ -n "$controller" ]; then
    "$release/foreflow" controller --check-here --config "$controller/controller.yaml"
    of_controller=$("$release/foreflow" setup controller "$controller/controller.yaml")
    require_whole "$controller" controller
    for file in authority.pem authority.key; do
        [ -s "$controller/$file" ] || ! field value "$of_controller" | grep -Eqx "(\./|/etc/foreflow/)?$file" ||
            fail "$controller lacks $file; copy it again"
    done
    id foreflow >/dev/null 2>&1 || useradd --system foreflow
    require_java_for foreflow
fi
if [ -n "$agent" ]; then
    of_agent=$("$release/foreflow" setup agent "$agent/agent.yaml")
    fit_settings_to_host
    "$release/foreflow" agent --check --config "$agent/agent.yaml"
    require_whole "$agent" agent
    conf=$(field framework_conf "$of_agent") meeting=$(field hook "$of_agent") server=$(field server "$of_agent")
    [ -z "$hook" ] || echo "$meeting" | grep -qx '/[[:alnum:]/._-]*' ||
        fail "hook, '$meeting', cannot stand in a JVM's options; give a plain, absolute path, or give --no-hook"
    hook_workers=$hook
    [ "$server" != none ] || hook_workers=''
    [ -z "$hook_workers" ] || [ -d "$conf" ] || fail "framework_conf, '$conf', is no directory here; mend agent.yaml, or give --no-hook"
    [ -z "$hook_workers" ] || [ "$server" != spark-on-yarn ] || fail "on YARN, give framework_conf Hadoop's directory, or give --no-hook"
    [ -n "$user" ] || [ "$server" = none ] || user=$(owners_of "$servers")
    [ -n "$user" ] || user=$(sed -n 's/^User=//p' "$(earlier_unit agent)" | tail -n 1)
    # The NameNode's user owns its files, and the controller's owns the authority's key.
    [ -n "$user" ] || [ "$server" != none ] || user=foreflow-agent
    [ "$user" != foreflow-agent ] || id "$user" >/dev/null 2>&1 || useradd --system "$user"
    [ -n "$user" ] || fail "cannot tell who owns the shuffle files; give --user"
    id "$user" >/dev/null 2>&1 || fail "there is no user '$user'; name the owner of the shuffle files with --user"
    require_java_for "$user"
fi

copy_release
[ -z "$controller" ] || install_controller "$controller"
[ -z "$agent" ] || install_agent "$agent"
watch_nodes
[ -n "$agent" ] && [ -n "$hook" ] || exit 0
[ -z "$hook_workers" ] || load_hook
if [ -n "$name_node" ]; then load_name_node_hook; else renew_name_node_hook; fi
