#include "libvirt/host/autostart_check.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

#include "base/error.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

// The UUIDs that must not start, one in each line. A boot empties its directory.
constexpr char kBarred[] = "/run/libvirt/gangway.barred-autostarts";
// The daemon starts just after libvirtd, and needs about a second once the network is up.
constexpr Duration kLongestHold = 30s;

constexpr char kScript[] =
    R"sh(if [ -e "{0}/autostart/$1.xml" ] || [ -e "{0}/autostart/$1.xml.once" ]; then
  if [ ! -e {1} ]; then
    # If libvirtd is restarted meanwhile, the next one must not take its autostarts for done.
    rm -f {3}/autostarted
    left={2}
    while [ ! -e {1} ] && [ $((left -= 1)) -ge 0 ]; do sleep 0.1; done
    read -r pid program state parent rest </proc/$$/stat
    [ "$parent" = $PPID ] || exit 1
    touch {3}/autostarted {1}
  fi
  if [ -s {1} ] && grep -qxF "$uuid" {1}; then
    printf 'Gangway does not autostart %s, since another host may run it\n' "$1" >&2
    exit 1
  fi
fi)sh";

std::mutex writing;

}  // namespace

std::string script_for_autostarts() {
  return fmt::format(kScript, kDefinitions, kBarred, kLongestHold / 100ms, kStateDirectory);
}

std::vector<proto::LibvirtDomain> find_idle_autostarts() {
  const Path links = Path(kDefinitions) / "autostart";
  const bool are_held = are_autostarts_held();
  std::map<std::string, std::string> names;  // by UUID
  for (const Path& link :
       fs::exists(links) ? fs::directory_iterator(links) : fs::directory_iterator()) {
    pugi::xml_document xml;
    if (!xml.load_file(link.c_str())) continue;  // libvirt cannot start it either
    const std::string uuid = xml.child("domain").child_value("uuid");
    const std::string name = xml.child("domain").child_value("name");
    // libvirt counts a domain as active while the hook holds it.
    const bool is_active = !are_held && fs::exists(Path(kStateDirectory) / (name + ".xml"));
    if (!is_active && !fs::exists(Path(kMoveFiles) / uuid)) names[uuid] = name;
  }
  std::vector<proto::LibvirtDomain> domains;
  for (const auto& [uuid, name] : names) {
    domains.emplace_back().set_uuid(uuid);
    domains.back().set_name(name);
  }
  return domains;
}

bool are_autostarts_held() { return !fs::exists(kBarred); }

// A link fails if the hook has just given up, where a rename would not.
bool release_autostarts(const std::vector<std::string>& barred) {
  const std::lock_guard lock(writing);
  const Path draft = std::string(kBarred) + ".draft";
  fs::create_directories(draft.parent_path());
  std::string text;
  for (const std::string& uuid : barred) text += uuid + '\n';
  replace_unsynced_file(draft, text);
  const bool is_in_time = ::link(draft.c_str(), kBarred) == 0;
  if (!is_in_time && errno != EEXIST) throw system_error(fmt::format("making {}", kBarred));
  fs::remove(draft);
  return is_in_time;
}

void note_autostarts_are_over() try {
  const std::lock_guard lock(writing);
  if (!fs::exists(kBarred) || !fs::is_empty(kBarred)) replace_unsynced_file(kBarred, "");
} catch (const std::runtime_error& error) {
  spdlog::debug("ending the check of autostarts: {}", error.what());  // the next list tries again
}

}  // namespace gangway::libvirt
