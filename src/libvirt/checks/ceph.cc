#include "libvirt/checks/ceph.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/mman.h>
#include <unistd.h>

#include <iomanip>
#include <sstream>

#include "base/command.h"
#include "base/json.h"
#include "libvirt/connection/lookup.h"

namespace gangway::libvirt {
namespace {

constexpr Duration kPatience = 4s;  // the coordinator waits 15 s for all of a host's answers

std::optional<std::string> key_in(virConnectPtr connection, const std::string& name) {
  const auto secret = look_up_secret(connection, name, {VIR_SECRET_USAGE_TYPE_CEPH});
  size_t size = 0;
  const auto key = own(secret ? virSecretGetValue(secret.get(), &size, 0) : nullptr, free);
  return key ? std::optional(std::string(as_text({key.get(), size}))) : std::nullopt;
}

// It asks for an image that does not exist, so it takes no lock, and one answer serves the pool.
CommandResult open_pool(const std::string& monitors, const std::string& user,
                        const std::string& key, const std::string& pool) {
  Json image{
      {"driver", "rbd"}, {"pool", pool.substr(0, pool.find('/'))}, {"image", "gangway-probe"}};
  if (absl::StrContains(pool, '/')) image["namespace"] = pool.substr(pool.find('/') + 1);
  for (const std::string& monitor : std::vector<std::string>(absl::StrSplit(monitors, ','))) {
    const size_t colon = monitor.rfind(':');
    image["server"].push_back(
        {{"host", monitor.substr(0, colon)}, {"port", monitor.substr(colon + 1)}});
  }
  if (user != "-") image.update({{"user", user}, {"key-secret", "key"}});
  const File secret(::memfd_create("key", MFD_CLOEXEC));
  secret.write(as_bytes(key));
  return run_command(
      {"qemu-img", "info", "--object",
       fmt::format("secret,id=key,file=/proc/{}/fd/{}", ::getpid(), secret.descriptor()),
       "json:" + Json{{"driver", "raw"}, {"file", image}}.dump()},
      {"LC_ALL=C"}, kPatience, IfWeDie::kKill);
}

}  // namespace

std::set<std::string> ceph_needs_of(pugi::xml_node domain) {
  std::set<std::string> needs;
  for (const pugi::xpath_node& source :
       domain.select_nodes("devices/disk//source[@protocol='rbd' and host and not(config)]")) {
    const auto text = [&](const char* path) {
      const std::string found = pugi::xpath_query(path).evaluate_string(source);
      return found.empty() ? "-" : found;
    };
    std::vector<std::string> monitors;
    for (const pugi::xml_node host : source.node().children("host"))
      monitors.push_back(
          fmt::format("{}:{}", host.attribute("name").value(), host.attribute("port").as_uint()));
    std::ostringstream need;
    need << fmt::format("ceph {} ", fmt::join(monitors, ","))
         << std::quoted(text("(.|..)/auth/@username")) << ' '
         << std::quoted(text("(.|..)/auth/secret/@*[name()='uuid' or name()='usage']")) << ' '
         << Path(text("@name")).parent_path();
    needs.insert(need.str());
  }
  return needs;
}

std::string CephProbe::why_unmet(virConnectPtr connection, std::istream& words,
                                 const Allowed& allowed) {
  constexpr int kNoProgram = 127;
  std::string monitors, user, secret, pool;
  words >> monitors >> std::quoted(user) >> std::quoted(secret) >> std::quoted(pool);
  // Any host can have this asked, so it goes only where that host's domains could.
  const auto may = [&](const char* access) { return why_forbidden(access, allowed).empty(); };
  if (!may("use source/host") || (user != "-" && !may("use auth/secret[ceph]"))) return "";
  const std::optional<std::string> key = user == "-" ? "none" : key_in(connection, secret);
  if (!key) return "";
  const CommandResult result =
      silent_.contains(monitors) ? CommandResult() : open_pool(monitors, user, *key, pool);
  if (!result.status) {
    silent_.insert(monitors);
    return fmt::format("gets no answer from Ceph at {:.100}", monitors);
  }
  const bool is_open =
      result.status == 0 || absl::StrContains(result.output, "gangway-probe: No such file");
  if (is_open || result.status == kNoProgram) return "";
  const size_t after_name = result.output.rfind("}': ");
  return fmt::format("cannot open Ceph's pool {:.50} with its key: {}", pool,
                     result.output.substr(after_name == std::string::npos ? 0 : after_name + 4));
}

}  // namespace gangway::libvirt
