# Sourced by run-tests. Installs the programs that the tests start, or exits and names what is missing.
# It puts the newest PostgreSQL first on PATH, and sets oldest_postgres_directory.

exit_with_message() {
  echo "run-tests: $*" >&2
  exit 1
}

install_system_packages() {
  local entry packages=() prefix=()
  for entry in mvn:maven chromium:chromium chromedriver:chromium-driver curl:curl pgbouncer:pgbouncer; do
    PATH=$PATH:/usr/sbin command -v "${entry%:*}" >/dev/null || packages+=("${entry#*:}")
  done
  ((${#packages[@]})) || return 0
  command -v apt-get >/dev/null || exit_with_message "install these programs first: ${packages[*]}"
  echo "Installing the packages ${packages[*]}..."
  ((EUID == 0)) || prefix=(sudo)
  "${prefix[@]}" apt-get update -qq
  "${prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}" >/dev/null
}

# Prints the directory of the programs of PostgreSQL $1, which comes from conda-forge if it is not installed.
install_postgres() {
  local directory
  # Under root the servers run as another user, who cannot read root's home directory.
  local cache_directory=/var/tmp/twoshape-test-programs-$EUID
  for directory in "/usr/lib/postgresql/$1/bin" "/usr/pgsql-$1/bin"; do
    [[ ! -x $directory/initdb ]] || { echo "$directory" && return; }
  done
  mkdir -p -m 755 "$cache_directory"
  [[ -O $cache_directory && ! -L $cache_directory ]] || exit_with_message "$cache_directory belongs to another user"
  if [[ ! -f $cache_directory/$1/complete ]]; then
    command -v micromamba >/dev/null ||
      exit_with_message "install PostgreSQL $1, or micromamba (https://mamba.readthedocs.io), which then fetches it"
    echo "Installing PostgreSQL $1 in $cache_directory..." >&2
    rm -rf "${cache_directory:?}/$1"
    micromamba create -y -q -p "$cache_directory/$1" -c conda-forge "postgresql=$1" >&2 || exit 1
    touch "$cache_directory/$1/complete"
  fi
  echo "$cache_directory/$1/bin"
}

install_system_packages
PATH=$(install_postgres 18):$PATH
oldest_postgres_directory=$(install_postgres 17)
export PATH
