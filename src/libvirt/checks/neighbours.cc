#include "libvirt/checks/neighbours.h"

#include <net/if.h>

#include <algorithm>

#include "libvirt/checks/own_files.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/mounts.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

Path path_of_disk(virConnectPtr connection, pugi::xml_node source) {
  if (!source.attribute("volume"))
    return source.attribute("file").as_string(
        source.attribute("dev").as_string(source.child_value()));
  try {
    return path_of_volume(connection, source);
  } catch (const Error& error) {
    if (error.kind() == Error::kUnknown) throw;
    return {};  // a stopped domain may name a volume that is gone
  }
}

// What a domain of this host has: its <domain> as it runs and for its next boot, and its
// <domainbackup>.
pugi::xml_document all_xml_of(const DomainHandle& domain) {
  pugi::xml_document all = versions_of(domain);
  const pugi::xml_document status = read_status(virDomainGetName(domain.get()));
  all.append_copy(
      status.select_node("domstatus/*[not(self::domain)]/descendant-or-self::domainbackup").node());
  return all;
}

// It has all that are on that device.
std::map<FileId, OthersDisk> disks_of_others(virConnectPtr connection, const std::string& uuid,
                                             dev_t device) {
  const Mounts mounts;
  std::map<FileId, OthersDisk> disks;
  if (connection == nullptr) return disks;
  for (const DomainHandle& domain : list_domains(connection, 0)) {
    if (uuid_of(domain.get()) == uuid) continue;
    const auto add = [&](const Path& path, bool is_written) {
      const auto id = mounts.file_id_beside(path, device);
      if (!id || (disks.contains(*id) && disks[*id].is_written)) return;
      disks[*id] = {virDomainGetName(domain.get()), is_written, mark_of(uuid_of(domain.get()))};
    };
    const pugi::xml_document other = all_xml_of(domain);
    for (const auto& found : other.select_nodes("domain/devices/disk[not(shareable)]//source")) {
      add(path_of_disk(connection, found.node()),
          !!found.node().select_node("parent::disk[not(readonly)]"));
    }
    for (const auto& found : other.select_nodes("domainbackup/disks/disk/*[@file or @dev]"))
      add(path_of_disk(connection, found.node()), true);
    for (const pugi::xml_node version : other.children("domain")) {
      for (const Belonging& state : state_files_of(version)) add(state.path, true);
      if (const auto device = version.select_node("os/nvram/source/@dev"))
        add(device.attribute().value(), true);
    }
  }
  return disks;
}

// libvirt replaces the usual names of taps, and chooses the other ports.
std::set<std::string> taps_and_ports_of(pugi::xml_node domain, bool also_chosen) {
  std::set<std::string> uses;
  for (const auto& found :
       domain.select_nodes("devices/interface[@type!='vhostuser']/target[not(@managed)]/@dev")) {
    const std::string name = found.attribute().value();
    if (also_chosen || (!name.starts_with("vnet") && !name.starts_with("macvtap")))
      uses.insert("tap " + name);
  }
  const pugi::xpath_query address("concat(@host|listen/@address, ':', @service|@port)");
  for (const auto& found : domain.select_nodes(
           "devices/graphics[@port>0]|devices/*[@type='tcp']/source[@mode='bind']")) {
    if (also_chosen || !found.node().attribute("autoport").as_bool())
      uses.insert("port " + address.evaluate_string(found));
  }
  return uses;
}

// What each domain of this host has by name, whether or not there is such a file yet.
std::multimap<std::string, OthersDisk> names_in_use(virConnectPtr connection) {
  std::multimap<std::string, OthersDisk> names;
  if (connection == nullptr) return names;
  for (const DomainHandle& domain : list_domains(connection, 0)) {
    const OthersDisk user{virDomainGetName(domain.get()), true, mark_of(uuid_of(domain.get()))};
    const pugi::xml_document xml = all_xml_of(domain);
    names.emplace(fmt::format("write {}/{}.log", kLogDirectory, user.domain), user);
    for (const pugi::xml_node version : xml.children("domain")) {
      for (const Belonging& state : state_files_of(version))
        names.emplace("write " + state.path.string(), user);
      for (const std::string& use : taps_and_ports_of(version, /*also_chosen=*/false)) {
        if (use.starts_with("tap ")) names.emplace(use, user);
      }
    }
    for (const auto& found : xml.select_nodes("//log/@file|//source/@path|//@socket"))
      names.emplace("write " + pugi::xpath_query(".").evaluate_string(found), user);
    if (!xml.child("domain").attribute("id")) continue;
    for (const std::string& use : taps_and_ports_of(xml.child("domain"), /*also_chosen=*/true))
      names.emplace(use, user);
  }
  return names;
}

}  // namespace

std::set<std::string> uses_of(virConnectPtr connection, pugi::xml_node domain) {
  pugi::xml_document document;
  pugi::xml_node copy = document.append_copy(domain);
  for (const pugi::xpath_node& disk : copy.select_nodes("devices/disk"))
    disk.node().remove_child("backingStore");
  std::set<std::string> uses = path_accesses_of(connection, copy);
  std::erase_if(uses, [](const std::string& access) {
    return !access.starts_with("write ") && !access.starts_with("read ");
  });
  // A file that has this domain's name may be that of one which was renamed.
  if (const Path variables = variables_file_of(copy); !variables.empty())
    uses.insert("write " + variables.string());
  for (const pugi::xpath_node& own : own_files_of(copy))
    uses.insert("write " + pugi::xpath_query(".").evaluate_string(own));
  uses.merge(taps_and_ports_of(copy, /*also_chosen=*/false));
  for (const Path& path : backing_files_of(connection, domain))
    uses.insert("base " + path.string());
  return uses;
}

std::set<std::string> written_disks_of(pugi::xml_node domain) {
  const pugi::xpath_query name("concat(@pool, @file|@dev|@volume|@name)");
  std::set<std::string> names;
  for (const auto& source : domain.select_nodes("devices/disk[not(readonly or shareable)]/source"))
    names.insert(name.evaluate_string(source));
  names.erase("");
  return names;
}

// An arrival sets aside the variables that have its name, even if it uses none.
std::set<std::string> exclusive_names_of(pugi::xml_node domain) {
  std::set<std::string> names = taps_and_ports_of(domain, /*also_chosen=*/false);
  names.merge(written_disks_of(domain));
  for (const Path& usual : usual_variables_of(domain)) names.insert(usual);
  for (const Belonging& state : state_files_of(domain)) names.insert(state.path);
  for (const pugi::xpath_node& own : own_files_of(domain))
    names.insert(pugi::xpath_query(".").evaluate_string(own));
  return names;
}

std::string mark_of(const std::string& uuid) {
  return fmt::format("{:x}", static_cast<uint32_t>(page::hash_text("mark " + uuid)));
}

// A serial port or a kernel heeds no lock, and a domain that is stopped holds none.
//
// The disk of a stopped template is often a backing file. On shared storage the other host could
// read it anyway. Of one that only this host has, its administrator must say that it is a template.
std::string Neighbours::why_taken(const std::string& use, const Allowed& allowed,
                                  const std::string& mark) {
  const bool writes = use.starts_with("write "), is_base = use.starts_with("base ");
  const std::string path = use.substr(use.find(' ') + 1);
  const bool is_file = writes || is_base || use.starts_with("read ");
  if (!is_file || (writes && may_be_own_file(path))) {
    std::string reason = why_name_is_taken(use, uuid_.empty() ? mark : mark_of(uuid_));
    if (!is_file || !reason.empty()) return reason;
  }
  const std::optional<FileId> id = file_id(path);
  if (!id) return "";
  if (is_base && (!is_on_local_storage(path) || std::ranges::count(allowed, path) != 0)) {
    return "";
  }
  const dev_t device = id->first;
  if (!disks_.contains(device)) disks_[device] = disks_of_others(connection_, uuid_, device);
  const auto other = disks_[device].find(*id);
  if (other == disks_[device].end() || other->second.mark == mark) return "";
  if (!writes && !other->second.is_written) return "";
  if (!is_base) {
    return fmt::format(
        "{:.200} is a disk of this host's domain {}; undefine that, or make the disk shareable",
        path, other->second.domain);
  }
  return fmt::format(
      "its backing file {:.200} is a disk of this host's domain {}; if that is a template, add "
      "that very path to this host's guests.allow",
      path, other->second.domain);
}

std::string Neighbours::why_name_is_taken(const std::string& use, const std::string& mark) {
  if (!names_) names_ = names_in_use(connection_);
  const std::string what = use.substr(use.find(' ') + 1);
  const auto [first, last] = names_->equal_range(use);
  for (const auto& [same, user] : std::ranges::subrange(first, last)) {
    if (user.mark == mark) continue;
    return fmt::format("{:.200} belongs to this host's domain {}",
                       use.starts_with("write ") ? what : "the " + use, user.domain);
  }
  const bool is_of_host =
      use.starts_with("tap ") && first == last && if_nametoindex(what.c_str()) != 0;
  return is_of_host ? fmt::format("this host already has an interface {:.20}", what) : "";
}

std::string why_not_apart(virConnectPtr connection, const std::string& group) {
  for (const DomainHandle& domain : list_domains(connection, 0)) {
    const pugi::xml_document versions = versions_of(domain);
    if (Metadata(versions.last_child()).element().attribute("group").value() == group)
      return fmt::format("has {}, which is of its group too", virDomainGetName(domain.get()));
  }
  return "";
}

bool is_file_of_another(virConnectPtr connection, const std::string& uuid, const Path& path) {
  const std::optional<FileId> id = file_id(path);
  return id && disks_of_others(connection, uuid, id->first).contains(*id);
}

}  // namespace gangway::libvirt
