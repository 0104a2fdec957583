# private_apt DIR [SUITE]: sets `apt_options`, with which apt sees Debian 12 and its backports, or
# that suite in their place, and keeps all that it downloads in DIR.
# It uses the mirrors of the machine's own release, whose list of packages is left alone.
private_apt() {
  mkdir -p "$1"/{lists/partial,cache/archives/partial}
  local own=$(source /etc/os-release && echo "$VERSION_CODENAME")
  mirror() { apt-get indextargets --no-release-info --format '$(REPO_URI)' "Release: $own${1-}" 'Component: main' | sed -n 1p; }
  local key='[signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]'
  cat >"$1/sources.list" <<END
deb $key $(mirror) bookworm main
deb $key $(mirror) ${2:-bookworm-backports} main
END
  local security=$(mirror -security)
  [[ -z $security ]] || echo "deb $key $security bookworm-security main" >>"$1/sources.list"
  apt_options=(-qq -o Dir::Etc::sourcelist="$1/sources.list" -o Dir::Etc::sourceparts=-
    -o Dir::State::lists="$1/lists" -o Dir::Cache="$1/cache" -o Debug::NoLocking=1
    -o APT::Sandbox::User="$(id -un)")
  apt-get "${apt_options[@]}" update
}
