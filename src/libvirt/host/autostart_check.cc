#include "libvirt/host/autostart_check.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <mutex>

#include "base/absent.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/host/lock_manager.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/reach.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;
using guest::DomainHost;

// Each line has a UUID that must not autostart, and "waits" or "stays". A boot empties the
// directory of this file, and of the next.
constexpr char kRefusals[] = "/run/libvirt/gangway.barred-autostarts";
// The hook makes this when it begins to hold. An earlier answer could be of any age by then.
constexpr char kHold[] = "/run/libvirt/gangway.holds-autostarts";
// A UUID follows. The hook copies a line into it when it refuses that domain, and adds "once" if it
// has only such an autostart, whose link libvirt then removes. A later start empties the file.
constexpr char kRefused[] = "/run/libvirt/gangway.refused-";
constexpr char kHooksOption[] = "--list-refused-autostarts";
// The daemon starts just after libvirtd, and needs about a second once the network is up.
constexpr Duration kLongestHold = 30s;

// If the program is gone, Gangway has been removed. If it fails, nothing is known of any domain.
constexpr char kScript[] =
    R"sh(if [ -x {4} ] && [ -e "{0}/autostart/$1.xml" -o -e "{0}/autostart/$1.xml.once" ]; then
  if [ ! -e {1} ]; then
    # If libvirtd is restarted meanwhile, the next one must not take its autostarts for done.
    rm -f {3}/autostarted
    touch {7}
    left={2}
    while [ ! -e {1} ] && [ $((left -= 1)) -ge 0 ]; do sleep 0.1; done
    [ -e {1} ] || timeout -s KILL 20 {4} {5} >{1}.$$ </dev/null ||
      sed -n 's|^  <uuid>\(.*\)</uuid>|\1 waits|p' {0}/autostart/* >{1}.$$
    read -r pid program state parent rest </proc/$$/stat
    [ "$parent" = $PPID ] || exit 1
    [ -e {1} ] || ln {1}.$$ {1} 2>/dev/null
    rm -f {1}.$$
    touch {3}/autostarted
  fi
  if [ -s {1} ] && [ ! -e "{6}$uuid" ] && line=$(grep -m1 "^$uuid " {1}); then
    [ -e "{0}/autostart/$1.xml" ] || line="$line once"
    echo "$line" >"{6}$uuid"
    printf 'Gangway does not autostart %s, since another host may run it. If none does, use "virsh start"\n' "$1" >&2
    exit 1
  fi
fi
[ ! -s "{6}$uuid" ] || : >"{6}$uuid")sh";

std::mutex writing;
std::string own_program;  // set before there is a second thread

pugi::xml_document read_definition(const std::string& name) {
  return read_xml_or_absent(Path(kDefinitions) / (name + ".xml"));
}

// The names of the domains in these files, by UUID.
std::map<std::string, std::string> read_names(const Path& folder) {
  std::map<std::string, std::string> names;
  for (const Path& file : list_or_absent(folder)) {
    if (file.extension() != ".xml" && file.extension() != ".once") continue;
    const std::string text = read_or_absent(file).value_or("");
    pugi::xml_document xml;
    if (!xml.load_string(text.c_str())) continue;  // libvirt cannot start it either
    const pugi::xml_node domain = xml.select_node("domain|domstatus/domain").node();
    if (domain) names[domain.child_value("uuid")] = domain.child_value("name");
  }
  return names;
}

// Empty unless it is a file, or a volume of a pool that is a directory.
Path file_of(pugi::xml_node disk) {
  const pugi::xml_node source = disk.child("source");
  if (!source.attribute("pool")) return source.attribute("file").value();
  const pugi::xml_document pool = read_xml_or_absent(
      Path("/etc/libvirt/storage") / fmt::format("{}.xml", source.attribute("pool").value()));
  const Path folder =
      pugi::xpath_query("pool[@type='dir' or @type='fs' or @type='netfs']/target/path")
          .evaluate_string(pool);
  return folder.empty() ? Path() : folder / source.attribute("volume").value();
}

// A file that is missing may be on storage that has yet to be mounted.
bool is_exclusive(pugi::xml_node disk) {
  if (LockManager("/etc/libvirt", is_on_shared_storage).protects(disk, /*is_running=*/false))
    return true;
  const Path file = file_of(disk);
  const auto found = file.empty() ? std::nullopt : stat_if_visible(file);
  if (!found || !S_ISREG(found->st_mode)) return false;
  return is_on_own_disk(file) || (is_on_shared_storage(fs::canonical(file)) && !lacks_locks(file));
}

bool writes_no_disk(const std::string& name) {
  return !read_definition(name).select_node("domain/devices/disk[source and not(readonly)]");
}

std::string text_of(const std::map<std::string, DomainHost::Refusal>& refusals) {
  std::string text;
  for (const auto& [uuid, refusal] : refusals)
    text += uuid + (refusal == DomainHost::Refusal::kWaits ? " waits\n" : " stays\n");
  return text;
}

}  // namespace

std::string script_for_autostarts() {
  const std::string quoted = "'" + absl::StrReplaceAll(own_program, {{"'", R"('\'')"}}) + "'";
  return fmt::format(kScript, kDefinitions, kRefusals, kLongestHold / 100ms, kStateDirectory,
                     quoted, kHooksOption, kRefused, kHold);
}

void answer_hook_if_asked(std::span<char*> words) {
  std::error_code unknown;
  own_program = fs::read_symlink("/proc/self/exe", unknown);
  if (own_program.ends_with(" (deleted)")) own_program.erase(own_program.rfind(' '));
  if (words.size() != 2 || words[1] != std::string_view(kHooksOption)) return;
  try {
    std::map<std::string, DomainHost::Refusal> refusals;
    for (const DomainHost::Autostart& domain : find_idle_autostarts()) {
      if (!writes_no_disk(domain.name) && !has_exclusive_disks(domain.name))
        refusals[domain.uuid] = DomainHost::Refusal::kWaits;
    }
    fmt::print("{}", text_of(refusals));
  } catch (const std::exception&) {
    std::_Exit(1);
  }
  std::_Exit(std::fflush(stdout) == 0 ? 0 : 1);
}

DomainHost::Autostarts state_of_autostarts() {
  using enum DomainHost::Autostarts;
  const auto found = stat_or_absent(kRefusals);
  if (!found) return stat_or_absent(kHold) ? kHeld : kNotBegun;
  return found->st_size > 0 ? kBeingRefused : kDecided;
}

std::vector<DomainHost::Autostart> find_idle_autostarts() {
  const bool are_held = state_of_autostarts() == DomainHost::Autostarts::kHeld;
  std::vector<DomainHost::Autostart> domains;
  for (const auto& [uuid, name] : read_names(Path(kDefinitions) / "autostart")) {
    // libvirt counts a domain as active while the hook holds it.
    const bool is_active = !are_held && fs::exists(Path(kStateDirectory) / (name + ".xml"));
    if (!is_active && !fs::exists(Path(kMoveFiles) / uuid) && !is_placeholder(name))
      domains.push_back({uuid, name, boot_disks_of(name)});
  }
  return domains;
}

// A link fails if the hook has just given up, where a rename would not.
bool release_autostarts(const std::map<std::string, DomainHost::Refusal>& refusals) {
  const std::lock_guard lock(writing);
  const Path draft = std::string(kRefusals) + ".draft";
  fs::create_directories(draft.parent_path());
  replace_unsynced_file(draft, text_of(refusals));
  const bool is_in_time = ::link(draft.c_str(), kRefusals) == 0;
  if (!is_in_time && errno != EEXIST) throw system_error(fmt::format("making {}", kRefusals));
  fs::remove(draft);
  return is_in_time;
}

std::vector<DomainHost::Autostart> find_waiting_autostarts() {
  std::map<std::string, bool> is_once;  // by UUID
  for (const Path& file : list_or_absent(Path(kRefused).parent_path())) {
    if (!file.native().starts_with(kRefused)) continue;
    const std::string line = read_or_absent(file).value_or("");
    if (const size_t end = line.find(" waits"); end != std::string::npos)
      is_once[line.substr(0, end)] = line.ends_with(" once\n");
  }
  std::vector<DomainHost::Autostart> domains;
  if (is_once.empty()) return domains;
  const std::map<std::string, std::string> names = read_names(kDefinitions);
  for (const auto& [uuid, once] : is_once) {
    const auto name = names.find(uuid);
    // A move that has begun on it may take it away, and has its own rules for an autostart.
    if (name != names.end() && (once || stamp_of(name->second).autostart) &&
        !stat_or_absent(Path(kMoveFiles) / uuid)) {
      domains.push_back({uuid, name->second, boot_disks_of(name->second)});
    } else {
      end_wait_of_autostart(uuid);
    }
  }
  return domains;
}

void end_wait_of_autostart(const std::string& uuid) {
  const std::lock_guard lock(writing);
  replace_unsynced_file(kRefused + uuid, "");
}

// A disk that is marked as shareable is meant for several guests, and has no lock.
bool has_exclusive_disks(const std::string& name) try {
  const pugi::xml_document xml = read_definition(name);
  const auto disks = xml.select_nodes("domain/devices/disk[source and not(readonly or shareable)]");
  return !disks.empty() && std::all_of(disks.begin(), disks.end(),
                                       [](const auto& disk) { return is_exclusive(disk.node()); });
} catch (const std::runtime_error&) {
  return false;  // one domain's sick storage must not keep the others down
}

// A domain that is undefined as it runs is in the second place before it leaves the first.
std::map<std::string, bool> find_domains_in_files() {
  std::map<std::string, bool> runs;
  for (const Path& file : list_or_absent(kMoveFiles)) runs[file.filename()] = false;
  for (const auto& [uuid, name] : read_names(kDefinitions)) runs[uuid] = false;
  for (const auto& [uuid, name] : read_names(kStateDirectory)) {
    proto::LibvirtDomain domain;
    domain.set_uuid(uuid);
    domain.set_name(name);
    runs[uuid] = has_process(domain);
  }
  return runs;
}

void note_autostarts_are_over() try {
  const std::lock_guard lock(writing);
  if (!fs::exists(kRefusals) || !fs::is_empty(kRefusals)) replace_unsynced_file(kRefusals, "");
} catch (const std::runtime_error& error) {
  spdlog::debug("ending the check of autostarts: {}", error.what());  // the next list tries again
}

}  // namespace gangway::libvirt
