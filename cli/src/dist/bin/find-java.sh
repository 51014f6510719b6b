# Sourced by the launch scripts. Exports JAVA_HOME as a JDK of version 25 or later, or exits.

find_java_home() {
  local candidate path_java
  path_java=$(command -v java) && path_java=$(realpath "$path_java")
  # The first is the runtime of a release archive.
  for candidate in "$(dirname "$(dirname "${BASH_SOURCE[0]}")")/runtime" \
    "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if [[ -x $candidate/bin/java && -r $candidate/release &&
      $(<"$candidate/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
      echo "$candidate"
      return
    fi
  done
  return 1
}

if ! JAVA_HOME=$(find_java_home); then
  echo "twoshape: no JDK 25 found. Install one (for example Temurin 25, https://adoptium.net)," \
    "or set JAVA_HOME to it." >&2
  exit 1
fi
export JAVA_HOME
