# shellcheck shell=bash
# Functions shared by the scripts. Sourcing this file changes to the root of the source tree.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "sudo is not installed. Run as root: $*" >&2
    return 1
  fi
}

# One unreachable repository fails the update; what follows reports whether that matters.
update_package_lists() { run_as_root apt-get update -qq || true; }

# install_packages LIST...: installs the missing packages of each packaging/packages/LIST.txt.
install_packages() {
  local list package missing=()
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not a Debian system: expecting the equivalents of packaging/packages/*.txt." >&2
    return
  fi
  for list in "$@"; do
    while read -r package; do
      [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed* ]] ||
        missing+=("$package")
    done < <(grep -v '^#' "packaging/packages/$list.txt")
  done
  ((${#missing[@]})) || return 0
  echo "Installing ${missing[*]}"
  update_package_lists
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq \
    -o DPkg::Lock::Timeout=300 --no-install-recommends "${missing[@]}"
}

# unpack_kernel METAPACKAGE DIRECTORY: unless DIRECTORY exists, unpacks the Debian kernel that
# METAPACKAGE depends on into it. Installs nothing.
unpack_kernel() {
  local package work_directory=$2-download
  [[ ! -d $2 ]] || return 0
  update_package_lists
  rm -rf "$work_directory"
  mkdir -p "$work_directory"
  package=$(apt-cache depends "$1" | awk '/Depends:/ { print $2 }')
  (cd "$work_directory" && apt-get download -qq "$package")
  dpkg-deb --extract "$work_directory"/*.deb "$work_directory/root"
  PATH=$PATH:/usr/sbin depmod --basedir "$work_directory/root" "${package#linux-image-}"
  mv "$work_directory/root" "$2"
  rm -r "$work_directory"
}

# Prints the number of parallel jobs: one per core, and at most one per 1.5 GiB of available
# memory. CMAKE_BUILD_PARALLEL_LEVEL overrides it.
get_job_count() {
  local core_count memory_job_count
  core_count=$(nproc)
  memory_job_count=$(awk '/^MemAvailable:/ { n = int($2 / 1572864); print (n > 0 ? n : 1) }' \
    /proc/meminfo)
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$((core_count < memory_job_count ? core_count : memory_job_count))}"
}

# is_configured BUILD_DIRECTORY: true if it was generated for Ninja from this source tree.
is_configured() {
  [[ -f $1/build.ninja ]] && grep -qxF "CMAKE_HOME_DIRECTORY:INTERNAL=$PWD" "$1/CMakeCache.txt"
}

# configure_build BUILD_DIRECTORY [CMAKE_OPTION...]
configure_build() {
  local build_directory=$1 options=("${@:2}")
  is_configured "$build_directory" || options+=(--fresh)
  cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING "${options[@]}"
}
