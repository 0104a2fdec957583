# private_apt DIR [SUITE]: sets `apt_options`, with which apt sees Debian 12 and its backports, or
# that suite in their place, and keeps all that it downloads in DIR.
# The machine's own list of packages is left alone.
private_apt() {
  mkdir -p "$1"/{lists/partial,cache/archives/partial}
  mirror() { apt-get indextargets --no-release-info --format '$(REPO_URI)' "Release: $1" 'Component: main' | sed -n 1p; }
  local key='[signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]'
  cat >"$1/sources.list" <<END
deb $key $(mirror bookworm) bookworm main
deb $key $(mirror bookworm) ${2:-bookworm-backports} main
deb $key $(mirror bookworm-security) bookworm-security main
END
  apt_options=(-qq -o Dir::Etc::sourcelist="$1/sources.list" -o Dir::Etc::sourceparts=-
    -o Dir::State::lists="$1/lists" -o Dir::Cache="$1/cache" -o Debug::NoLocking=1
    -o APT::Sandbox::User="$(id -un)")
  apt-get "${apt_options[@]}" update
}
