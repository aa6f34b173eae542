#!/usr/bin/env bash
# Installs the missing dependencies on Debian 12 or 13.
# Usage: install_dependencies.sh [build|test|portable|compare]    Each set includes the build set.
set -euo pipefail
cd "$(dirname "$0")/.."

# shellcheck disable=SC1091
codename=$(. /etc/os-release && echo "${VERSION_CODENAME:-unknown}")
boost_package=libboost-dev
[[ $codename != bookworm ]] || boost_package=libboost1.81-dev  # The default there is 1.74.

readonly build_packages=(
  clang-19 cmake dpkg-dev lld-19 make nasm ninja-build perl protobuf-compiler "$boost_package"
  libabsl-dev libcli11-dev libfmt-dev libfuse3-dev liblz4-dev libprotobuf-dev libsodium-dev
  libtomlplusplus-dev liburing-dev libutf8proc-dev libxxhash-dev nlohmann-json3-dev
)
readonly test_packages=(
  ccache clang-format-19 clang-tidy-19 e2fsprogs gcc iproute2 llvm-19 nftables python3 shellcheck spin
  libclang-rt-19-dev libgmock-dev libgoogle-perftools-dev libgtest-dev librapidcheck-dev
  cdo dpkg-dev ferret-datasets file fuse3 gfortran git libmpich-dev libnetcdff-dev lintian mpich nco
  netcdf-bin pkg-config
  libdbus-1-3 libhwloc15 libjson-c5 liblua5.1-0 libmunge2 libnuma1 libreadline8 libyaml-0-2
)
# Unpacked instead of installed, because their installation starts daemons. The last line of
# test_packages has their libraries.
readonly slurm_packages=(munge slurm-client slurm-wlm-basic-plugins slurmctld slurmd)
# Likewise. Debian 13 has promtool in a package of its own.
promtool_package=promtool
[[ $codename != bookworm ]] || promtool_package=prometheus
# The C and C++ runtimes of RHEL 8's age, from conda-forge.
readonly sysroot_packages=(
  sysroot_linux-64=2.28 libgcc-devel_linux-64=12 libstdcxx-devel_linux-64=12
)
# What the product includes from /usr/include, apart from the C and C++ runtimes.
readonly library_headers=(
  CLI absl boost fmt fuse3 google liburing liburing.h lz4.h nlohmann sodium sodium.h toml++ utf8proc.h
  xxhash.h
)
readonly compare_packages=(
  ceph-common ceph-mgr ceph-mon ceph-osd iproute2 libblosc-dev libradospp-dev python3
)
# Pinned, because later versions change the memory ownership rules of raft_step().
readonly raft_version=0.22.1
readonly openssl_omitted_features=(
  apps argon2 aria async atexit autoload-config bf blake2 camellia cast cmac cmp cms comp ct
  deprecated des dgram dh docs dsa dso dtls ec2m engine http idea legacy md4 mdc2 ml-dsa ml-kem module
  multiblock ocb ocsp posix-io quic rc2 rc4 rmd160 scrypt secure-memory seed shared siphash siv slh-dsa
  sm2 sm3 sm4 sock srp srtp ssl-trace stdio tests thread-pool tls1 tls1_1 tls1_2 ts ui-console whirlpool
)
readonly dependency_directory=$PWD/build/dependencies
# Outside the checkout, so that `pip install` finds it too. cmake/dependencies.cmake has this path.
readonly cache_directory=${EPOCHSTORE_CACHE_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/epochstore}

exit_with_error() {
  echo "install_dependencies.sh: $*" >&2
  exit 1
}

run_apt_get_as_root() {
  local command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 "$@")
  if ((EUID != 0)); then
    command -v sudo >/dev/null || exit_with_error "sudo is missing; run as root: apt-get $*"
    command=(sudo "${command[@]}")
  fi
  "${command[@]}"
}

update_package_lists() {
  # An unreachable third-party source fails the update, yet leaves Debian's lists usable.
  run_apt_get_as_root update || echo "apt-get update failed; using the existing lists" >&2
}

install_missing_packages() {
  local package missing_packages=()
  for package in "$@"; do
    if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
      missing_packages+=("$package")
    fi
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}"
  update_package_lists
  run_apt_get_as_root install -y --no-install-recommends "${missing_packages[@]}"
}

get_debian_mirror() {
  # shellcheck disable=SC2016  # apt expands $(REPO_URI).
  apt-get indextargets --format '$(REPO_URI)' "Label: Debian" "Codename: $1" | sed -n 1p
}

# Enters a temporary directory below $1, and sets `options` for apt-get commands that use only the
# source of type $2 and suite $3. That leaves the system's apt configuration unchanged, and needs no
# root.
prepare_download() {
  [[ -n $(get_debian_mirror "$codename") ]] || update_package_lists
  mirror=$(get_debian_mirror "$codename")
  [[ -n $mirror ]] || exit_with_error "the apt sources name no Debian mirror for $codename"
  mkdir -p "$1"
  download_directory=$(mktemp -d "$1/download.XXXXXX")
  trap 'rm -rf "$download_directory"' EXIT
  cd "$download_directory"
  mkdir -p lists/partial cache sources.list.d
  echo "$2 [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $3 main" >sources.list
  options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o "Dir::State::Lists=$PWD/lists"
    -o "Dir::Etc::SourceParts=$PWD/sources.list.d" -o "Dir::Cache=$PWD/cache")
  apt-get "${options[@]}" update
}

# Unpacks libraft-dev into the build tree.
install_raft() (
  case $codename in
    bookworm) suite=bookworm-backports ;;
    trixie) suite=trixie ;;
    *) exit_with_error "release $codename is not Debian 12 or 13; build libraft $raft_version" \
      "with the prefix $dependency_directory/usr" ;;
  esac
  echo "Unpacking libraft $raft_version into $dependency_directory"
  prepare_download "$dependency_directory" deb "$suite"
  apt-get "${options[@]}" download "libraft-dev/$suite"
  version=$(dpkg-deb --field libraft-dev_*.deb Version)
  [[ $version == "$raft_version"-* ]] ||
    exit_with_error "$suite has libraft-dev $version; expected $raft_version"
  dpkg-deb --extract libraft-dev_*.deb root
  # The rename comes last, so that an interrupted run is repeated.
  rm -rf "${dependency_directory:?}/usr"
  mv root/usr "$dependency_directory/usr"
)

# Builds libprotobuf.a into the directory $1. Debian's archive is not position-independent, so the
# client library cannot contain it, and the shared one clashes with an application's own version.
build_protobuf() (
  echo "Building a position-independent libprotobuf into $1"
  prepare_download "$1" deb-src "$codename"
  apt-get "${options[@]}" source protobuf >/dev/null
  cmake -S protobuf-*/ -B build -G Ninja --log-level=ERROR -DCMAKE_BUILD_TYPE=Release \
    -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
    -DCMAKE_POSITION_INDEPENDENT_CODE=ON -Dprotobuf_BUILD_TESTS=OFF -Dprotobuf_WITH_ZLIB=OFF \
    -Dprotobuf_BUILD_PROTOC_BINARIES=OFF -Dprotobuf_INSTALL=OFF -DCMAKE_CXX_FLAGS=-w
  cmake --build build --target libprotobuf
  mv build/libprotobuf.a "$1"
)

# Builds Debian 13's HDF5 with the prefix $1. Its packaged archive needs zlib, libaec and libcurl.
build_hdf5() (
  echo "Building a minimal libhdf5 into $1"
  prepare_download "${1%/*}" deb-src trixie
  apt-get "${options[@]}" source hdf5 >/dev/null
  cmake -S hdf5-*/ -B build -G Ninja -Wno-dev --log-level=ERROR -DCMAKE_BUILD_TYPE=MinSizeRel \
    -DCMAKE_C_COMPILER=clang-19 -DCMAKE_POSITION_INDEPENDENT_CODE=ON \
    -DHDF5_DISABLE_COMPILER_WARNINGS=ON -DBUILD_{SHARED_LIBS,TESTING}=OFF \
    -DHDF5_BUILD_{CPP_LIB,EXAMPLES,HL_LIB,TOOLS,UTILS}=OFF -DHDF5_ENABLE_{SZIP,Z_LIB}_SUPPORT=OFF
  cmake --build build >/dev/null
  cmake --install build --prefix root >/dev/null
  mv --no-target-directory root "$1"
)

# Puts the one source file of {fmt} into the directory $1. Debian has no static library of it, and
# its header-only mode compiles it again in every source file.
download_fmt_source() (
  echo "Downloading the source of {fmt} into $1"
  prepare_download "$1" deb-src "$codename"
  apt-get "${options[@]}" source fmtlib >/dev/null
  mv fmtlib-*/src/format.cc "$1"
)

# Builds OpenSSL into the directory $1, from the source of Debian 13. That of Debian 12 lacks the
# AVX-512 code of AES-GCM. This build loads no configuration or module and registers no exit
# handler, so it shares nothing with an application's own OpenSSL.
build_openssl() (
  echo "Building OpenSSL into $1"
  prepare_download "$1" deb-src trixie
  apt-get "${options[@]}" source openssl >/dev/null
  cd openssl-*/
  CC=clang-19 ./Configure --prefix="$PWD/root" --libdir=lib --with-rand-seed=getrandom -fPIC \
    -ffunction-sections -fdata-sections "${openssl_omitted_features[@]/#/no-}" >/dev/null
  make --silent --jobs "$(nproc)" install_dev &>make.log || exit_with_error "$(tail make.log)"
  rm -rf "${1:?}/usr"
  mv root "$1/usr"
)

# Builds the erasure code of Debian 13's ISA-L into the directory $1. Debian has no static library of
# it, and the version of Debian 12 lacks the GFNI code.
build_isal() (
  echo "Building ISA-L into $1"
  prepare_download "$1" deb-src trixie
  apt-get "${options[@]}" source libisal >/dev/null
  cd libisal-*/
  make --file Makefile.unx --jobs "$(nproc)" CC="clang-19 -fPIC" units=erasure_code lib &>make.log ||
    exit_with_error "$(tail make.log)"
  install -D --mode 644 bin/isa-l.a root/lib/libisal.a
  install -D --mode 644 --target-directory root/include/isa-l include/{erasure_code,gf_vect_mul}.h
  mv --no-target-directory root "$1/usr"
)

unpack_slurm() (
  echo "Unpacking Slurm into $dependency_directory/slurm"
  prepare_download "$dependency_directory" deb "$codename"
  apt-get "${options[@]}" download "${slurm_packages[@]}"
  for package in *.deb; do dpkg-deb --extract "$package" root; done
  # These links are otherwise made by the packages' installation scripts.
  for program in root/usr/sbin/*-wlm; do ln -s "${program##*/}" "${program%-wlm}"; done
  mv root "$dependency_directory/slurm"
)

unpack_promtool() (
  echo "Unpacking promtool into $dependency_directory"
  prepare_download "$dependency_directory" deb "$codename"
  apt-get "${options[@]}" download "$promtool_package"
  dpkg-deb --extract ./*.deb root
  mv root/usr/bin/promtool "$dependency_directory/promtool"
)

# Creates the sysroot of cmake/portable_toolchain.cmake in the directory $1.
create_sysroot() {
  local manager
  manager=$(command -v micromamba || command -v mamba || command -v conda) ||
    exit_with_error "the portable build needs micromamba, mamba or conda for its sysroot"
  echo "Creating the glibc 2.28 sysroot $1"
  rm -rf "$1"
  "$manager" create --quiet --yes --prefix "$1" --override-channels --channel conda-forge \
    "${sysroot_packages[@]}"
  touch "$1/.complete"
}

install_sysroot() {
  local directory=$dependency_directory/portable
  [[ -f $directory/.complete ]] || create_sysroot "$directory"
  ln -sf "${library_headers[@]/#//usr/include/}" "$directory"/*-linux-gnu/sysroot/usr/include
}

command -v apt-get >/dev/null ||
  exit_with_error "apt-get is missing; install the equivalents of: ${build_packages[*]}"
case ${1:-build} in
  build) install_missing_packages "${build_packages[@]}" ;;
  venv) install_missing_packages python3-dev python3-venv ;;
  test)
    install_missing_packages "${build_packages[@]}" "${test_packages[@]}"
    [[ -d $dependency_directory/slurm ]] || unpack_slurm
    [[ -x $dependency_directory/promtool ]] || unpack_promtool
    ;;
  portable)
    install_missing_packages "${build_packages[@]}" gfortran
    install_sysroot
    ;;
  compare) install_missing_packages "${build_packages[@]}" "${compare_packages[@]}" ;;
  *) exit_with_error "unknown dependency set '$1'; expected build, test, portable or compare" ;;
esac
[[ -f $dependency_directory/usr/include/raft.h ]] || install_raft
protobuf_version=$(/usr/bin/protoc --version)
protobuf_directory=$cache_directory/protobuf-${protobuf_version#libprotoc }
[[ -f $protobuf_directory/libprotobuf.a ]] || build_protobuf "$protobuf_directory"
[[ -d $cache_directory/openssl-3.5/usr ]] || build_openssl "$cache_directory/openssl-3.5"
[[ -d $cache_directory/isal-2.31/usr ]] || build_isal "$cache_directory/isal-2.31"
[[ -d $cache_directory/hdf5-1.14 ]] || build_hdf5 "$cache_directory/hdf5-1.14"
fmt_directory=$cache_directory/fmt-$(sed -n 's/^#define FMT_VERSION //p' /usr/include/fmt/core.h)
[[ -f $fmt_directory/format.cc ]] || download_fmt_source "$fmt_directory"
