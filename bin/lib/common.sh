# shellcheck shell=bash
# JDK discovery and build bookkeeping shared by the scripts of this repository. The caller sets root_directory.
#
# Layout of target/runtime:
#   <checksum>/     an immutable copy of the jars of one build, and its class data sharing archives
#   current         symbolic link to the newest copy
#   build-started   its modification time is the start of a build that has not yet produced jars
#   build-complete  its modification time is the start of the build that produced current

readonly required_java_version=25
# Earlier updates can move an array that zstd has pinned, which corrupts chunks (JDK-8377811).
readonly required_java_update=3
readonly minimum_java_version=$required_java_version.0.$required_java_update
readonly runtime_root=${root_directory:?}/target/runtime

exit_with_error() {
    echo "tierstream: $1" >&2
    exit 1
}

# A release archive has its jars in lib/, and needs neither Maven nor a compiler.
is_release() {
    [[ -e $root_directory/lib/tierstream-cli.jar ]]
}

# Reads the release file of the JDK, which is much faster than starting java.
is_supported_jdk() {
    local pattern='JAVA_VERSION="([0-9]+)(\.0\.([0-9]+))?'
    [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ $pattern ]] &&
        ((BASH_REMATCH[1] > required_java_version ||
            (BASH_REMATCH[1] == required_java_version && ${BASH_REMATCH[3]:-0} >= required_java_update))) &&
        { is_release || [[ -x $1/bin/javac ]]; }
}

# Exports JAVA_HOME as the first supported JDK. Returns 1 if there is none.
find_jdk() {
    local java_on_path macos_jdk='' candidate
    java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
    if [[ -x /usr/libexec/java_home ]]; then
        macos_jdk=$(/usr/libexec/java_home -v "$required_java_version+" 2>/dev/null) || true
    fi
    for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* "$macos_jdk" \
        {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
        "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/*; do
        if is_supported_jdk "$candidate"; then
            export JAVA_HOME=$candidate
            return 0
        fi
    done
    return 1
}

require_jdk() {
    find_jdk || exit_with_error "no JDK $minimum_java_version or later found; install one from https://adoptium.net and set JAVA_HOME to it"
}

# Blocks until this shell holds the build lock on file descriptor 9. Closing the descriptor releases the lock.
acquire_build_lock() {
    mkdir -p "$runtime_root"
    exec 9>"$runtime_root/build.lock"
    if command -v flock >/dev/null; then
        flock 9
    else
        perl -MFcntl=:flock -e 'flock(STDIN, LOCK_EX) or die "flock: $!\n"' <&9
    fi
}

# Runs Maven with the given arguments. The caller holds the build lock, which child processes do not inherit.
run_maven() {
    command -v mvn >/dev/null ||
        exit_with_error "mvn is not on PATH; install Maven 3.8.7 or newer from https://maven.apache.org"
    touch "$runtime_root/build-started"
    local commit=unknown
    if [[ -e $root_directory/.git ]]; then
        commit=$(git -C "$root_directory" describe --always --dirty --abbrev=8 --exclude='*' 2>/dev/null) || commit=unknown
    fi
    (cd "$root_directory" && mvn --batch-mode --no-transfer-progress "-Dtierstream.commit=$commit" "$@" </dev/null 9>&-)
}
