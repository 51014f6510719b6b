# Sourced by run-tests. Installs the programs that the tests start, or exits and names what is missing.
# It puts the newest PostgreSQL first on PATH, and names each version in POSTGRES_N_BIN.

source "$(dirname "${BASH_SOURCE[0]}")/installers.sh"

install_system_packages mvn:maven chromium:chromium chromedriver:chromium-driver curl:curl pgbouncer:pgbouncer
for postgres_version in 15 16 17 18; do
  postgres_directory=$(install_postgres $postgres_version)
  export "POSTGRES_${postgres_version}_BIN=$postgres_directory"
done
export PATH=$postgres_directory:$PATH
# FrameworksIT finds it by the same function. Installing it here reports a failure before the build.
install_django >/dev/null
