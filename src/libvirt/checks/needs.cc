#include "libvirt/checks/needs.h"

#include <libvirt/virterror.h>
#include <net/if.h>
#include <sys/stat.h>

#include <sstream>

#include "libvirt/checks/foresight.h"
#include "libvirt/checks/huge_pages.h"
#include "libvirt/checks/keys.h"
#include "libvirt/checks/labelled_files.h"
#include "libvirt/checks/local_files.h"
#include "libvirt/checks/next_boot.h"
#include "libvirt/checks/pins.h"
#include "libvirt/checks/qemu_devices.h"
#include "libvirt/checks/same_servers.h"
#include "libvirt/checks/variables_links.h"
#include "libvirt/connection/lookup.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/open_disks.h"
#include "libvirt/storage/owners.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

using Set = std::set<std::string>;

// The second column is an XPath from <domain>, to the text that names what is needed.
constexpr std::pair<const char*, const char*> kNamed[] = {
    {"bridge", "devices/interface[@type='bridge']/source/@bridge"},
    {"interface", "devices/interface[@type='direct']/source/@dev"},
    {"network", "devices/interface/source/@network"},
    {"file", "devices/interface[@type='vhostuser']/source[@mode='client']/@path"},
    {"filter", "devices/interface/filterref/@filter"},
    {"secret", "devices/disk//secret/@uuid | devices/tpm//encryption/@secret"},
    {"secret", "devices/disk//secret/@usage"},
    {"file", "(devices/emulator | os/loader | os/kernel | os/initrd | os/shim | os/dtb)/text()"},
};

std::string word(std::istream& words) {
  std::string next;
  words >> next;
  return next;
}

std::string rest(std::istream& words) {
  words.ignore();
  return {std::istreambuf_iterator<char>(words), {}};
}

// A copy will do for what the guest only reads, such as a base image. These needs foretell what a
// move finds when it compares the open files (same_disks.h).
void add_disk(const Path& path, bool written, Set& needs) {
  if (!path.is_absolute()) return;  // it is on the network, or the drive is empty
  std::error_code error;
  if (!written) {
    const uint64_t bytes = std::filesystem::file_size(path, error);
    needs.insert(error ? "file " + path.string() : fmt::format("copy {} {}", bytes, path.string()));
    return;
  }
  // The path is not resolved here, since a link may lead elsewhere on another host.
  const bool is_own_storage =
      std::filesystem::is_block_file(path, error) || std::filesystem::is_symlink(path, error);
  const Path storage = is_own_storage ? path : path.parent_path();
  needs.insert(
      fmt::format("storage {} {}", storage_identity(storage).value_or("gone"), storage.string()));
}

std::string volume_need(const std::string& identity, pugi::xml_node source) {
  return fmt::format("volume {} {}", identity, name_of_volume(source));
}

std::string why_no_copy(const std::string& bytes, const Path& path) {
  std::error_code error;
  const uint64_t own = std::filesystem::file_size(path, error);
  if (error) return fmt::format("has no file {}", path.string());
  if (std::to_string(own) == bytes) return "";
  return fmt::format("has another file than the one that it reads at {}", path.string());
}

std::string why_no_storage(const std::string& identity, const Path& path) {
  const auto own = storage_identity(path);
  if (own == identity) return "";
  if (!own) {
    return fmt::format("has no {}, where its disk is{}", path.string(),
                       is_local_storage(identity) ? ", and that is not shared" : "");
  }
  if (is_local_storage(identity))
    return fmt::format("cannot reach its disk, since {} is not shared{}", path.string(),
                       kWhichDisksMove);
  return fmt::format("has other storage than its disk's at {}", path.string());
}

}  // namespace

Set Needs::named_in(pugi::xml_node domain) {
  const std::string type = domain.attribute("type").value();
  const pugi::xml_node machine = domain.child("os").child("type");
  const std::string arch = machine.attribute("arch").value();
  Set needs{fmt::format("machine {} {} {}", type, arch, machine.attribute("machine").value())};
  for (const auto& [kind, path] : kNamed) {
    for (const pugi::xpath_node& found : domain.select_nodes(path)) {
      const char* name = found.node() ? found.node().value() : found.attribute().value();
      needs.insert(fmt::format("{} {}", kind, name));
    }
  }
  return needs;
}

Set Needs::of(pugi::xml_node domain) {
  Set needs = named_in(domain);
  for (const pugi::xpath_node& found : domain.select_nodes("devices/disk//source")) {
    const pugi::xml_node source = found.node();
    const pugi::xml_node disk = source.parent();
    if (disk.select_node(kIsOptional)) continue;
    const bool written = !disk.select_node("ancestor-or-self::*[self::backingStore or readonly]");
    if (!source.attribute("volume")) {
      add_disk(source.attribute("file").as_string(source.attribute("dev").value()), written, needs);
      continue;
    }
    // Another host's pool of that name may be other storage.
    needs.insert(volume_need(written ? volume_identity(connection_, source) : "any", source));
  }
  for (const auto& [path, written] : find_data_files(connection_, domain)) {
    add_disk(path, written, needs);
    needs.insert((written ? "write " : "read ") + path.string());
  }
  needs.merge(pin_needs_of(domain));
  needs.merge(ceph_needs_of(domain));
  needs.merge(server_needs_of(domain));
  if (const std::string user = user_of_files(connection_, domain, domain); !user.empty())
    needs.insert("user " + user);
  if (domain.attribute("id")) needs.merge(label_needs_of(connection_, domain));
  if (const Path path = variables_file_of(domain); !path.empty() && domain.attribute("id"))
    needs.insert("variables " + path.string());
  // libvirt's comparison is stricter than QEMU. If it fails even here, it says nothing of others.
  const std::string cpu = cpu_of(domain, domain.attribute("type").value(),
                                 domain.child("os").child("type").attribute("arch").value());
  if (!cpu.empty() && why_unmet(cpu).empty()) needs.insert(cpu);
  return needs;
}

// A need that even this host does not meet, such as an installation image that has been deleted,
// would only keep the running domain here. A CPU that follows its host's needs nothing.
void Needs::add_for_next_boot(pugi::xml_node definition, Set& needs) {
  pugi::xml_document document;
  pugi::xml_node domain = document.append_copy(definition);
  if (domain.select_node("cpu[@mode!='custom']")) domain.remove_child("cpu");
  Set wanted = of(domain);
  if (const pugi::xml_node model = domain.child("cpu").child("model")) {
    wanted.insert(fmt::format("model {} {}",
                              domain.child("os").child("type").attribute("arch").value(),
                              model.child_value()));
  }
  for (const auto& [page_bytes, bytes] : huge_pages_of(domain).bytes)
    wanted.insert(fmt::format("pool {} {}", page_bytes, bytes));
  for (const std::string& need : wanted) {
    if (!needs.contains(need) && why_unmet(need).empty()) needs.insert(need);
  }
}

std::string Needs::place_of(const std::string& need) {
  std::istringstream words(need);
  const std::string kind = word(words);
  if (kind == "ceph") return "Ceph";
  if (kind == "server" || kind == "cluster") return "DNS";
  if (kind == "alone") word(words);
  if (std::string use, bytes, version;
      (kind == "carried" || kind == "room") && words >> use >> bytes >> version)
    return Path(rest(words)).parent_path();
  if (std::string first, second; (kind == "enter" || kind == "staged") && words >> first >> second)
    return kind == "enter" ? Path(rest(words)) : Path(rest(words)).parent_path();
  const bool is_of_content =
      Set{"content", "optional", "original", "duplicate", "whole"}.contains(kind);
  if (is_of_content ||
      Set{"storage", "copy", "volume", "alone", "label", "replace"}.contains(kind)) {
    word(words);
  } else if (!Set{"file", "read", "write", "medium", "listed", "variables"}.contains(kind)) {
    return "";
  }
  const Path path = rest(words);
  if (kind == "volume" || (is_of_content && path.is_relative()))
    return "the pool " + path.parent_path().string();
  return kind == "storage" ? path : path.parent_path();
}

std::string Needs::cpu_of(pugi::xml_node domain, const std::string& type, const std::string& arch) {
  pugi::xml_node cpu = domain.child("cpu");
  pugi::xml_document host;
  if (cpu && cpu.attribute("mode").as_string("custom") != std::string_view("custom")) {
    host = parse_xml(take(virConnectGetDomainCapabilities(connection_, nullptr, arch.c_str(),
                                                          nullptr, type.c_str(), 0)));
    cpu = host.select_node("//cpu/mode[@name='host-model']").node();
  }
  if (!cpu.child("model")) return "";
  std::string need = fmt::format("cpu {} {} {}", type, arch, cpu.child_value("model"));
  for (const pugi::xml_node feature : cpu.children("feature")) {
    const std::string_view policy = feature.attribute("policy").as_string("require");
    need +=
        fmt::format(" {}{}", policy == "require" ? '+' : '-', feature.attribute("name").value());
  }
  return need;
}

std::string Needs::why_unmet(const std::string& need) {
  std::istringstream words(need);
  const std::string kind = word(words);
  if (kind == "boot" || kind == "unopened") return "";
  if (kind == "active") {
    const DomainHandle domain = find_domain(connection_, word(words));
    return domain && virDomainIsActive(domain.get()) == 1 ? "" : "does not run it";
  }
  if (kind == "whole") return foresee_whole(connection_, need, allowed_);
  if (kind == "apart") return why_not_apart(connection_, word(words));
  if (std::string print; kind == "key" && words >> print)
    return why_key_differs(connection_, print, rest(words));
  if (kind == "machine") return why_no_machine(words);
  if (kind == "vacant") return why_not_vacant(word(words));
  if (uint64_t page = 0, bytes = 0; (kind == "huge" || kind == "pool") && words >> page >> bytes)
    return why_no_huge_pages(page, bytes);
  if (kind == "user") return why_user_differs(connection_, word(words));
  if (kind == "cores") return why_no_cores(word(words));
  if (kind == "nodes") return why_no_nodes(word(words));
  if (std::string names; kind == "devices" && words >> names)
    return why_no_devices(connection_, names, rest(words), allowed_);
  if (kind == "cpu") return why_no_cpu(words);
  if (kind == "ceph") return ceph_.why_unmet(connection_, words, allowed_);
  if (kind == "server" || kind == "cluster") return why_server_differs(need, allowed_);
  if (kind == "model") return why_no_model(words);
  if (kind == "label") return why_label_fails(connection_, need, allowed_);
  if (kind == "variables") return why_no_variables(rest(words), allowed_);
  if (auto reason = foresee(connection_, need, neighbours_, allowed_)) return *reason;
  if (kind == "listed") return why_forbidden("write " + rest(words), Allowed(allowed_, Author()));
  if (Set{"run", "read", "write", "use"}.contains(kind)) return why_forbidden(need, allowed_);
  if (kind == "copy" || kind == "volume") {
    const std::string first = word(words);
    return kind == "copy" ? why_no_copy(first, rest(words)) : why_no_volume(first, rest(words));
  }
  if (kind == "storage" || kind == "name") {
    const std::string identity = word(words);
    return kind == "name" ? why_name_is_taken(identity, rest(words))
                          : why_no_storage(identity, rest(words));
  }
  const std::string name = rest(words);
  return has_named(kind, name) ? "" : fmt::format("has no {} {}", kind, name);
}

bool Needs::has_named(const std::string& kind, const std::string& name) {
  std::error_code ignored;
  if (kind == "file") return std::filesystem::exists(name, ignored);
  if (kind == "bridge" || kind == "interface") return if_nametoindex(name.c_str()) != 0;
  if (unsigned long version = 0; kind == "autostart")  // NOLINT(google-runtime-int)
    return virConnectGetLibVersion(connection_, &version) == 0 && version >= 11'002'000;
  if (kind == "network") {
    const auto network =
        look_up(connection_, "network", name, virNetworkLookupByName, virNetworkFree);
    return network && check(virNetworkIsActive(network.get())) == 1;
  }
  if (kind == "secret") {
    return !!look_up_secret(
        connection_, name,
        {VIR_SECRET_USAGE_TYPE_CEPH, VIR_SECRET_USAGE_TYPE_ISCSI, VIR_SECRET_USAGE_TYPE_VOLUME});
  }
  return kind == "filter" &&
         look_up(connection_, "filter", name, virNWFilterLookupByName, virNWFilterFree);
}

std::string Needs::why_no_volume(const std::string& identity, const std::string& name) {
  pugi::xml_document document;
  pugi::xml_node source = add_volume_source(document, name);
  try {
    if (volume_identity(connection_, source) == identity || identity == "any") return "";
    source.append_attribute("mode") = "direct";
    if (volume_identity(connection_, source) == identity) return "";
  } catch (const Error& error) {
    if (error.kind() == Error::kUnknown) throw;
    return fmt::format("has no volume {}", name);
  }
  return fmt::format("has other storage than its disk's as the volume {}", name);
}

std::string Needs::why_no_machine(std::istream& words) {
  const std::string type = word(words);
  const std::string arch = word(words);
  const std::string machine = word(words);
  if (!capabilities_.first_child()) {
    capabilities_ = parse_xml(take(virConnectGetCapabilities(connection_)));
  }
  for (const pugi::xpath_node& found : capabilities_.select_nodes("capabilities/guest/arch")) {
    const pugi::xml_node offered = found.node();
    if (offered.attribute("name").value() != arch) continue;
    if (!offered.find_child_by_attribute("domain", "type", type.c_str())) continue;
    for (const pugi::xpath_node& known : offered.select_nodes(".//machine")) {
      if (known.node().child_value() == machine) return "";
    }
    return fmt::format("has a QEMU without the machine type {}", machine);
  }
  return fmt::format("cannot run {} domains of the type {}", arch, type);
}

std::string Needs::why_no_model(std::istream& words) {
  const std::string arch = word(words);
  const std::string model = word(words);
  char** names = nullptr;
  const int count = virConnectGetCPUModelNames(connection_, arch.c_str(), &names, 0);
  const auto array = own(names, free);
  bool is_known = false;
  for (int i = 0; i < count; ++i) is_known |= take(names[i]) == model;
  return is_known ? "" : fmt::format("does not know {}, the CPU of its next boot", model);
}

std::string Needs::why_no_cpu(std::istream& words) {
  const std::string type = word(words);
  const std::string arch = word(words);
  const std::string model = word(words);
  pugi::xml_document document;
  pugi::xml_node cpu = document.append_child("cpu");
  cpu.append_attribute("match") = "exact";
  cpu.append_child("model").text() = model.c_str();
  for (std::string name; words >> name;) {
    pugi::xml_node feature = cpu.append_child("feature");
    feature.append_attribute("policy") = name[0] == '+' ? "require" : "disable";
    feature.append_attribute("name") = name.c_str() + 1;
  }
  const int result = virConnectCompareHypervisorCPU(connection_, nullptr, arch.c_str(), nullptr,
                                                    type.c_str(), print_xml(cpu).c_str(),
                                                    VIR_CONNECT_COMPARE_CPU_FAIL_INCOMPATIBLE);
  if (result > VIR_CPU_COMPARE_INCOMPATIBLE) return "";
  return fmt::format("cannot give it its CPU, {} ({:.200})", model, virGetLastErrorMessage());
}

std::string Needs::why_name_is_taken(const std::string& uuid, const std::string& name) {
  const DomainHandle same = uuid == "unknown" ? DomainHandle() : find_domain(connection_, uuid);
  const DomainHandle namesake(virDomainLookupByName(connection_, name.c_str()));
  if (same && virDomainGetName(same.get()) != name) return "has it under another name";
  if (!same) return namesake ? "has another domain of the same name" : "";
  // An active one is the domain itself, and so is one that a move is still tidying away.
  std::error_code ignored;
  const bool is_known = virDomainIsActive(same.get()) == 1 ||
                        std::filesystem::exists(Path(kMoveFiles) / uuid, ignored);
  return is_known ? "" : why_not_vacant(uuid);
}

// Any host can claim any UUID, and would get that domain's definition, firmware variables and TPM.
std::string Needs::why_not_vacant(const std::string& uuid) {
  constexpr char kSetting[] = "replace-definitions";
  const DomainHandle domain = find_domain(connection_, uuid);
  if (!domain) return "";
  if (virDomainIsActive(domain.get()) != 0 || virDomainIsPersistent(domain.get()) != 1)
    return "still has a copy of it that is being started or ended, or that runs";
  if (std::ranges::count(allowed_, kSetting) != 0) return "";
  return fmt::format(
      "has a definition of its own with that UUID (undefine it, or add \"{}\" to its guests.allow)",
      kSetting);
}

}  // namespace gangway::libvirt
