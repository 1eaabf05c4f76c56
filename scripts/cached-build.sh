# shellcheck shell=bash
# Builds a copy of the sources in .build/, once per content hash. A finished build is never modified, so neither a
# rebuild nor `mvn clean` affects a running process.

repository_directory=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

# Prints the NUL-terminated paths of all files under the given paths, except for build output and tests. The
# tutorial's test is part of the project template.
list_source_files() {
  find pom.xml .mvn "$@" \( -path '*/src/test' ! -path '*/tutorial/*' -o -path tests/repro -o -name target ! -path '*/src/*' \) \
    -prune -o -type f -print0 | LC_ALL=C sort -zu
}

# Deletes the builds of NAME that no process names in its command line.
delete_unused_builds() {
  local directory
  for directory in "$repository_directory/.build/$1"-*/; do
    # The pattern is read from a pipe, because an argument would match the command line of grep itself.
    if [[ -d $directory ]] && ! grep -qsFf <(echo "$directory") /proc/[0-9]*/cmdline; then
      rm -rf "$directory"
    fi
  done
}

# Usage: build_if_changed NAME OUTPUT_PATH 'MAVEN ARGUMENTS' SOURCE_PATH...
# Prints the directory that holds what the build wrote to OUTPUT_PATH; .build/NAME links to the latest one.
# Paths are relative to the repository.
build_if_changed() (
  name=$1 output_path=$2
  read -ra maven_arguments <<<"$3"
  shift 3
  cd "$repository_directory" || exit
  source_hash=$(list_source_files "$@" | xargs -0 sha256sum | sha256sum | cut -c1-16)
  build_directory=$repository_directory/.build/$name-$source_hash
  if [[ ! -d $build_directory ]]; then
    mkdir -p .build && exec 9>".build/$name.lock" && flock 9 || exit
  fi
  if [[ ! -d $build_directory ]]; then
    echo "Building the $name..." >&2
    work_directory=$repository_directory/.build/$name.work
    rm -rf "$work_directory" && mkdir "$work_directory" || exit
    list_source_files "$@" | xargs -0 cp --parents -t "$work_directory" || exit
    if ! (cd "$work_directory" && mvn --quiet --batch-mode "${maven_arguments[@]}" >build.log 2>&1 </dev/null); then
      cat "$work_directory/build.log" >&2
      exit 2
    fi
    delete_unused_builds "$name"
    mv "$work_directory/$output_path" "$build_directory" || exit
    ln -sfn "$name-$source_hash" ".build/$name"
    rm -rf "$work_directory"
  fi
  echo "$build_directory"
)

# Usage: build_benchmark_tool NAME
# Prints the directory with the classes/ and dependency/ of the module benchmarks/NAME.
build_benchmark_tool() {
  local module_files=("$repository_directory"/*/*/pom.xml)
  # The Flink peer uses Keylane's JSON reader and writer.
  local library_paths=()
  [[ $1 != flink-peer ]] || library_paths=(libraries/keylane-{api,json})
  build_if_changed "$1" "benchmarks/$1/target" \
    "-Pflink-peer --projects benchmarks/$1 --also-make package -DskipTests dependency:copy-dependencies -DincludeScope=runtime" \
    "${module_files[@]#"$repository_directory"/}" "${library_paths[@]}" "benchmarks/$1/src"
}
