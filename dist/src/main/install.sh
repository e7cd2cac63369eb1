#!/bin/sh
# Installs this release on this machine, and starts the nodes whose folders from `foreflow init` are named.
# Running it again changes only what differs, and restarts those nodes.
set -eu
umask 022

usage="usage: install [--user USER] [--no-hook] FOLDER...
  FOLDER     'controller' or 'agent', as 'foreflow init' wrote them
  --user     who owns the shuffle files; by default, whoever runs the Spark worker or the NodeManager
  --no-hook  leave the framework's files and processes alone"
servers='org\.apache\.(spark\.deploy\.(worker\.Worker|ExternalShuffleService)|hadoop\.yarn\.server\.nodemanager\.NodeManager)'
release=$(dirname -- "$(readlink -f -- "$0")")
home=/opt/foreflow

fail() {
    echo "install: $1" >&2
    exit 2
}

# Java processes only, since a shell that has started a server may have the same words.
find_servers() {
    pgrep -f "^[^ ]*java .*$servers" || true
}

as_user() {
    if [ "$(id -u "$user")" = 0 ]; then "$@"; else runuser -u "$user" -- "$@"; fi
}

copy_release() {
    target=/opt/$(basename -- "$release")
    if [ ! -e "$target" ]; then
        rm -rf "$target.new"
        cp -R "$release" "$target.new"
        chmod -R a+rX,go-w "$target.new"
        mv "$target.new" "$target"
    fi
    [ "$target" = "$home" ] || ln -sfnT "$target" "$home"
    ln -sf "$home/foreflow" /usr/local/bin/foreflow
    install -d /etc/foreflow
}

# start NODE USER
start() {
    unit=/etc/systemd/system/foreflow-$1.service
    sed "s/^User=.*/User=$2/" "$home/systemd/foreflow-$1.service" >"$unit"
    printf '\n[Service]\nEnvironment="JAVA_HOME=%s"\n' "$java_home" >>"$unit"
    systemctl daemon-reload
    systemctl enable --quiet "foreflow-$1"
    systemctl restart "foreflow-$1"
    echo "Started foreflow-$1 as $2. Its log: journalctl -u foreflow-$1"
}

# Jobs often run as the agent's user, so the authority's key has a user of its own.
install_controller() {
    id foreflow >/dev/null 2>&1 || useradd --system foreflow
    install -m 644 "$1/controller.yaml" "$1/authority.pem" /etc/foreflow
    install -m 600 -o foreflow "$1/authority.key" /etc/foreflow
    start controller foreflow
}

install_agent() {
    install -m 644 "$1/agent.yaml" /etc/foreflow
    [ ! -e "$1/token.pem" ] || install -m 600 -o "$user" "$1/token.pem" /etc/foreflow
    start agent "$user"
}

# Java would refuse to start if the jar were missing, hence the test in the line.
load_hook() {
    if [ -e "$conf/spark-env.sh" ] || [ -e "$conf/spark-defaults.conf" ]; then
        script=$conf/spark-env.sh variable=SPARK_WORKER_OPTS
    else
        script=$conf/yarn-env.sh variable=YARN_NODEMANAGER_OPTS
    fi
    jar=$home/agent/foreflow-hook.jar
    if ! grep -qs '^[^#]*foreflow-hook' "$script"; then
        # shellcheck disable=SC2016  # The framework's script expands it.
        printf '\nif [ -r %s ]; then export %s="${%s:-} -javaagent:%s=/run/foreflow"; fi\n' \
            "$jar" "$variable" "$variable" "$jar" >>"$script"
        echo "Added the hook to $script, for the server's next start."
    fi
    for pid in $(find_servers); do
        (cd / && as_user "$home/foreflow" hook --attach "$pid") ||
            echo "install: process $pid gets the hook only when it is next started" >&2
    done
}

user='' hook=yes controller='' agent=''
while [ $# -gt 0 ]; do
    case $1 in
    --user) [ $# -gt 1 ] || fail "$usage" && user=$2 && shift ;;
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

# Everything is checked before anything is changed.
[ -n "$controller$agent" ] || fail "$usage"
[ "$(id -u)" = 0 ] || fail "run this as root"
[ -d /run/systemd/system ] || fail "this machine does not run systemd; see \"By hand\" in docs/install.md"
java=$(command -v "${JAVA_HOME:+$JAVA_HOME/bin/}java") && "$release/foreflow" --version >/dev/null ||
    fail "Foreflow needs Java 17 or newer, on PATH or at JAVA_HOME"
java_home=$(dirname -- "$(dirname -- "$java")")
[ -z "$controller" ] || "$release/foreflow" controller --check --config "$controller/controller.yaml"
if [ -n "$agent" ]; then
    "$release/foreflow" agent --check --config "$agent/agent.yaml"
    conf=$(sed -n "s/^framework_conf: *[\"']\{0,1\}\([^\"'#]*[^\"'#[:space:]]\).*/\1/p" "$agent/agent.yaml")
    [ -z "$hook" ] || [ -d "$conf" ] || fail "framework_conf, '$conf', is no directory here; mend agent.yaml, or give --no-hook"
    [ -z "$hook" ] || ! grep -Eqs '^\s*spark\.master[ =:	]+yarn' "$conf/spark-defaults.conf" ||
        fail "on YARN, give framework_conf Hadoop's directory, or give --no-hook"
    [ -n "$user" ] || user=$(for pid in $(find_servers); do stat -c %U "/proc/$pid"; done | sort -u)
    [ -n "$user" ] || fail "cannot tell who owns the shuffle files; give --user"
    id "$user" >/dev/null 2>&1 || fail "there is no user '$user'; name the owner of the shuffle files with --user"
fi

copy_release
[ -z "$controller" ] || install_controller "$controller"
[ -z "$agent" ] || install_agent "$agent"
[ -z "$agent" ] || [ -z "$hook" ] || load_hook
