#include "libvirt/checks/qemu_devices.h"

#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <regex>

#include "base/command.h"
#include "base/json.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kPatience = 4s;  // the coordinator waits 15 s for all of a host's answers
// Asking takes about 0.1 s. A lack is forgotten soon, since the administrator may be mending it.
constexpr Duration kKeptIfMet = 10min;
constexpr Duration kKeptIfUnmet = 2s;

// All that a QEMU prints which waits for a migration, and is asked for its types. Only `info qdm`
// has their aliases, such as "lsi", which libvirt uses too.
std::string ask_for_types(const Path& emulator, const std::string& user_and_group) {
  constexpr char kQuestions[] = R"({"execute":"qmp_capabilities"}
{"execute":"human-monitor-command","arguments":{"command-line":"info qdm"}}
{"execute":"qom-list-types","arguments":{"implements":"device"}}
{"execute":"quit"})";
  const File output(::memfd_create("types", MFD_CLOEXEC));
  const Path path = fmt::format("/proc/{}/fd/{}", ::getpid(), output.descriptor());
  std::vector<std::string> command{"sh", "-c", R"(echo "$QUESTIONS" | "$@" >"$0" 2>&1)", path};
  if (std::smatch ids; std::regex_match(user_and_group, ids, std::regex(R"(\+(\d+):\+(\d+))"))) {
    command.insert(command.end(), {"setpriv", "--reuid=" + ids.str(1), "--regid=" + ids.str(2),
                                   "--clear-groups", "--"});
  }
  command.insert(command.end(), {emulator, "-machine", "none", "-nodefaults", "-no-user-config",
                                 "-display", "none", "-S", "-incoming", "defer", "-qmp", "stdio"});
  run_command(command, {"LC_ALL=C", std::string("QUESTIONS=") + kQuestions}, kPatience,
              IfWeDie::kKill);
  return read_file(path);
}

// Empty if it lacks none, or has not told.
std::string find_lacking(const std::string& said, const std::string& names) {
  if (const size_t end = said.find("' is not a valid device model name");
      end != std::string::npos) {
    const size_t begin = said.rfind('\'', end - 1) + 1;  // a site's wrapper may add a device
    return said.substr(begin, end - begin);
  }
  const size_t list = said.find("{\"return\": [{");
  if (list == std::string::npos || said.find('\n', list) == std::string::npos) return "";
  for (const std::string& name :
       std::vector<std::string>(absl::StrSplit(names, ',', absl::SkipEmpty()))) {
    if (said.find(fmt::format("\"name\": \"{}\"", name), list) == std::string::npos &&
        said.find(fmt::format(R"(alias \"{}\")", name)) == std::string::npos)
      return name;
  }
  return "";
}

}  // namespace

// A device that has been unplugged since the start is no longer in the XML.
std::set<std::string> device_needs_of(pugi::xml_node live, std::string_view arguments) {
  std::set<std::string> present, names;
  for (const pugi::xpath_node& alias : live.select_nodes("devices/*/alias/@name"))
    present.insert(alias.attribute().value());
  const std::vector<std::string> words = absl::StrSplit(std::string(arguments), '\0');
  for (size_t i = 1; i < words.size(); ++i) {
    if (words[i - 1] != "-device") continue;
    const Json device = Json::parse(words[i], nullptr, /*allow_exceptions=*/false);
    if (device.is_object() && present.contains(device.value("id", "")))
      names.insert(device.value("driver", ""));
  }
  return {fmt::format("devices {}, {}", fmt::join(names, ","),
                      live.child("devices").child_value("emulator"))};
}

std::string why_no_devices(virConnectPtr connection, const std::string& names, const Path& emulator,
                           const Allowed& allowed) {
  struct Answer {
    std::string said;
    Time asked_at;
    std::filesystem::file_time_type version;
  };
  constexpr size_t kMaxKept = 16;
  static std::mutex mutex;
  static auto& answers = *new std::map<Path, Answer>;
  // Any host can have this asked. Other needs name an emulator that is forbidden or missing.
  std::error_code missing;
  const auto version = std::filesystem::last_write_time(emulator, missing);
  if (missing || !emulator.is_absolute() ||
      !why_forbidden("run " + emulator.string(), allowed).empty())
    return "";

  const std::lock_guard lock(mutex);
  if (answers.size() >= kMaxKept) answers.clear();
  Answer& answer = answers[emulator];
  const Duration kept = find_lacking(answer.said, names).empty() ? kKeptIfMet : kKeptIfUnmet;
  if (answer.version != version || now() > answer.asked_at + kept)
    answer = {ask_for_types(emulator, user_of_qemu(connection)), now(), version};
  const std::string lacking = find_lacking(answer.said, names);
  return lacking.empty() ? "" : fmt::format("has a QEMU without the device {:.100}", lacking);
}

}  // namespace gangway::libvirt
