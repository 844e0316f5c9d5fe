# Sourced by the launchers in a checkout at $home. Builds it if a source is newer than the build.

build_stamp=$home/cli/target/build.stamp

is_build_current() {
  [ -f "$build_stamp" ] &&
    [ -z "$(find "$home"/pom.xml "$home"/*/pom.xml "$home"/*/src/main "$home"/cli/src/training \
      "$home"/benchmark/queries -newer "$build_stamp" -print -quit)" ]
}

if ! is_build_current; then
  mkdir -p "$home/cli/target"
  (
    ! command -v flock >/dev/null || flock 9
    is_build_current && exit
    echo "Building Waybill" >&2
    rm -rf "$build_stamp" "$home/cli/target/distribution"
    touch "$build_stamp.new"
    cd "$home" && ./mvnw -B -q -Dquick -Dmaven.test.skip -pl benchmark -am package >&2 </dev/null &&
      mv "$build_stamp.new" "$build_stamp"
  ) 9>"$home/cli/target/build.lock" || exit 1
fi
