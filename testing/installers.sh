# Functions that install a missing program, or exit and name it.

exit_with_message() {
  echo "${0##*/}: $*" >&2
  exit 1
}

# Each argument is PROGRAM:PACKAGE.
install_system_packages() {
  local entry packages=() prefix=()
  for entry in "$@"; do
    PATH=$PATH:/usr/sbin command -v "${entry%:*}" >/dev/null || packages+=("${entry#*:}")
  done
  ((${#packages[@]})) || return 0
  command -v apt-get >/dev/null || exit_with_message "install these programs first: ${packages[*]}"
  echo "Installing the packages ${packages[*]}..."
  ((EUID == 0)) || prefix=(sudo)
  "${prefix[@]}" apt-get update -qq
  "${prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}" >/dev/null
}

# Prints the bin directory of the cached environment $1, which has the conda-forge packages $2...
install_conda_packages() {
  # Under root the servers run as another user, who cannot read root's home directory.
  local cache_directory=/var/tmp/twoshape-test-programs-$EUID
  mkdir -p -m 755 "$cache_directory"
  [[ -O $cache_directory && ! -L $cache_directory ]] || exit_with_message "$cache_directory belongs to another user"
  if [[ ! -f $cache_directory/$1/complete ]]; then
    command -v micromamba >/dev/null ||
      exit_with_message "install ${*:2}, or micromamba (https://mamba.readthedocs.io), which then fetches it"
    echo "Installing ${*:2} in $cache_directory..." >&2
    rm -rf "${cache_directory:?}/$1"
    micromamba create -y -q -p "$cache_directory/$1" -c conda-forge "${@:2}" >&2 || exit 1
    touch "$cache_directory/$1/complete"
  fi
  echo "$cache_directory/$1/bin"
}

# Prints the directory of the programs of PostgreSQL $1, which comes from conda-forge if it is not installed.
install_postgres() {
  local directory
  for directory in "/usr/lib/postgresql/$1/bin" "/usr/pgsql-$1/bin"; do
    [[ ! -x $directory/initdb ]] || { echo "$directory" && return; }
  done
  install_conda_packages "$1" "postgresql=$1"
}

# Prints the directory of a python3 that has Django 5.2 and psycopg 3, which come from conda-forge if the one on PATH
# lacks them.
install_django() {
  if python3 -c 'import django, psycopg; assert django.VERSION[:2] == (5, 2)' 2>/dev/null; then
    dirname "$(command -v python3)"
  else
    install_conda_packages django-5.2.9 django=5.2.9 psycopg=3.2.3 python=3.13
  fi
}
