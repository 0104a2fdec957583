#include "libvirt/storage/servers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <ifaddrs.h>
#include <netdb.h>

#include "libvirt/connection/connection.h"

namespace gangway::libvirt {
namespace {

std::string text_of(const sockaddr* address) {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(address, address->sa_family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6),
                text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

bool is_own_address(const std::string& address) {
  if (address.starts_with("127.") || address == "::1" || address == "0.0.0.0" || address == "::")
    return true;
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw system_error("listing this host's addresses");
  const auto owned = own(first, ::freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr == nullptr ? AF_UNSPEC : each->ifa_addr->sa_family;
    if ((family == AF_INET || family == AF_INET6) && text_of(each->ifa_addr) == address)
      return true;
  }
  return false;
}

// Ceph writes a monitor as NAME, NAME:6789, [v2:NAME:3300/0,v1:NAME:6789/0], or with [IPV6].
std::string name_of_monitor(std::string word) {
  for (const std::string_view kind : {"[v1:", "[v2:", "[any:", "v1:", "v2:", "any:"}) {
    if (word.starts_with(kind)) word.erase(0, kind.size());
  }
  const bool is_ipv6 = std::ranges::count(word, ':') > 1;
  word.erase(0, word.find_first_not_of('['));
  return word.substr(0, word.find_first_of(is_ipv6 ? "]/" : ":]/"));
}

}  // namespace

ServerMarks marks_of_name(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (::getaddrinfo(name.c_str(), nullptr, &hints, &first) != 0) return {};
  const auto owned = own(first, ::freeaddrinfo);
  ServerMarks marks;
  for (const addrinfo* each = first; each != nullptr; each = each->ai_next)
    marks.insert(text_of(each->ai_addr));
  return marks;
}

ServerMarks marks_of_ceph_config(std::string_view text) {
  using Words = std::vector<std::string>;
  ServerMarks marks;
  for (const std::string& line : Words(absl::StrSplit(std::string(text), '\n'))) {
    const std::pair<std::string, std::string> setting =
        absl::StrSplit(line.substr(0, line.find('#')), absl::MaxSplits('=', 1));
    const std::string key =
        absl::StrReplaceAll(setting.first, {{" ", ""}, {"\t", ""}, {"_", ""}, {"-", ""}});
    for (const std::string& word :
         Words(absl::StrSplit(setting.second, absl::ByAnyChar(" \t\r,;\"'"), absl::SkipEmpty()))) {
      if (key == "monhost" || key == "monaddr") marks.merge(marks_of_name(name_of_monitor(word)));
      if (key != "fsid") continue;
      marks.insert(absl::AsciiStrToLower(word));
      break;  // a comment may follow
    }
  }
  return marks;
}

bool is_served_by_own_host(pugi::xml_node source) {
  const auto is_own = [](pugi::xml_node host) {
    const std::string name = host.attribute("name").value();
    return host.attribute("socket") || name.starts_with("localhost") || name == "ip6-localhost" ||
           std::ranges::any_of(marks_of_name(name), is_own_address);
  };
  const auto hosts = source.children("host");
  return source.child("host") && std::all_of(hosts.begin(), hosts.end(), is_own);
}

std::string why_server_stays(pugi::xml_node domain) {
  const auto is_own = [](const pugi::xpath_node& of) { return is_served_by_own_host(of.node()); };
  if (!domain.select_node("devices/disk[@type='vhostuser' or @type='vhostvdpa']") &&
      std::ranges::none_of(domain.select_nodes("devices/disk//source | os/nvram/source"), is_own))
    return "";
  return "a disk of it is served by its own host, and another host's server may have other data";
}

}  // namespace gangway::libvirt
