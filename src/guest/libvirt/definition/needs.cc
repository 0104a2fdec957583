#include "guest/libvirt/definition/needs.h"

#include <libvirt/virterror.h>
#include <net/if.h>
#include <sys/stat.h>

#include <sstream>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/foresight.h"
#include "guest/libvirt/definition/storage.h"
#include "guest/libvirt/open_disks.h"

namespace gangway::guest::libvirt {
namespace {

using Set = std::set<std::string>;

// The second column is an XPath from <domain>, to the text that names what is needed.
constexpr std::pair<const char*, const char*> kNamed[] = {
    {"bridge", "devices/interface[@type='bridge']/source/@bridge"},
    {"interface", "devices/interface[@type='direct']/source/@dev"},
    {"network", "devices/interface/source/@network"},
    {"filter", "devices/interface/filterref/@filter"},
    {"secret", "devices/disk//secret/@uuid"},
    {"file", "(devices/emulator | os/loader | os/kernel | os/initrd | os/dtb)/text()"},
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
// move finds when it compares the open files (migration/same_disks.h).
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

// At a restart the other host may be off, so no content can be compared. The file itself will do,
// and so will a copy that has kept its time of change.
std::string origin_of(const Path& path) {
  struct stat status{};
  const bool is_file = ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode);
  return fmt::format("{}/{}", storage_identity(path).value_or("gone"),
                     is_file ? std::to_string(status.st_mtim.tv_sec) : "");
}

std::string why_no_base(const std::string& origin, const Path& path) {
  const Path theirs = origin, own = origin_of(path);
  if (own.parent_path() == theirs.parent_path()) return "";
  if (own.has_filename() && own.filename() == theirs.filename()) return "";
  return fmt::format(
      "may have another base image at {} (if it is a true copy, give it the original's time of "
      "change)",
      path.string());
}

std::string why_no_storage(const std::string& identity, const Path& path) {
  const auto own = storage_identity(path);
  if (own == identity) return "";
  if (!own) return fmt::format("has no {}, where its disk is", path.string());
  if (is_local_storage(identity))
    return fmt::format("cannot reach its disk, since {} is not shared", path.string());
  return fmt::format("has other storage than its disk's at {}", path.string());
}

}  // namespace

Set Needs::of(pugi::xml_node domain) {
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
  for (const pugi::xpath_node& found : domain.select_nodes("devices/disk//source")) {
    const pugi::xml_node source = found.node();
    const pugi::xml_node disk = source.parent();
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
  // libvirt's comparison is stricter than QEMU. If it fails even here, it says nothing of others.
  const std::string cpu = cpu_of(domain, type, arch);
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
  for (const std::string& need : wanted) {
    if (!needs.contains(need) && why_unmet(need).empty()) needs.insert(need);
  }
}

std::string Needs::place_of(const std::string& need) {
  std::istringstream words(need);
  const std::string kind = word(words);
  if (kind == "alone") word(words);
  const bool is_of_content = Set{"content", "original", "duplicate"}.contains(kind);
  if (is_of_content || Set{"storage", "state", "copy", "base", "volume", "alone"}.contains(kind)) {
    word(words);
  } else if (!Set{"file", "read", "write", "medium", "listed"}.contains(kind)) {
    return "";
  }
  const Path path = rest(words);
  if (kind == "volume" || (is_of_content && path.is_relative()))
    return "the pool " + path.parent_path().string();
  return kind == "storage" || kind == "state" ? path : path.parent_path();
}

Set Needs::to_boot(pugi::xml_node domain) {
  Set needs;
  const auto add = [&](const Path& storage) {
    needs.insert(
        fmt::format("state {} {}", storage_identity(storage).value_or("gone"), storage.string()));
  };
  const pugi::xpath_node_set paths = domain.select_nodes(
      "os/nvram/text()|os/nvram/source/@file|os/nvram/source/@dev|"
      "os/loader[@type='pflash'][not(@readonly='yes')]/text()|"
      "devices/tpm/backend[@type='emulator']/source/@path");
  for (const pugi::xpath_node& found : paths) {
    const Path path = found.node() ? found.node().value() : found.attribute().value();
    std::error_code ignored;
    if (path.is_absolute()) add(is_block_file(path, ignored) ? path : path.parent_path());
  }
  if (domain.select_node("devices/tpm/backend[@type='emulator'][not(source)]"))
    add("/var/lib/libvirt/swtpm");
  for (const auto& found :
       domain.select_nodes("devices/disk//backingStore/source/@*[name()='file' or name()='dev']")) {
    const char* path = found.attribute().value();
    needs.insert(fmt::format("base {} {}", origin_of(path), path));
  }
  for (const auto& found : domain.select_nodes("devices/disk//backingStore/source[@volume]"))
    needs.insert(volume_need(volume_identity(connection_, found.node()), found.node()));
  return needs;
}

void Needs::mark_those_of_moves(pugi::xml_node live, pugi::xml_node next,
                                proto::LibvirtDomain& domain) {
  const auto values = [](pugi::xml_node xml, const char* path) {
    Set all;
    for (const auto& found : xml.select_nodes(path)) all.insert(found.attribute().value());
    return all;
  };
  // Such as the CD that an installer has used, and deleted.
  Set media = values(live, "devices/disk[readonly]/source/@file");
  for (const std::string& path : values(next, "devices/disk//source/@file")) media.erase(path);
  // A commit changes the size of a backing file. The need "base" knows it by more than that.
  const Set bases = values(live, "devices/disk//backingStore/source/@file");
  for (int i = 0; i < domain.needs_size(); ++i) {
    const std::string& need = domain.needs(i);
    const auto is_about = [&](const std::string& path) { return need.ends_with(" " + path); };
    // A restart goes by the need "volume" alone.
    const bool is_of_volume = need.starts_with("content ") && !place_of(need).starts_with('/');
    if (is_of_volume ||
        (std::ranges::any_of(bases, is_about) ? need.starts_with("copy ")
                                              : std::ranges::any_of(media, is_about)))
      domain.add_needs_of_moves_alone(i);
  }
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
  if (kind == "machine") return why_no_machine(words);
  if (kind == "vacant") return why_not_vacant(word(words));
  if (kind == "cpu") return why_no_cpu(words);
  if (kind == "model") return why_no_model(words);
  if (auto reason = foresee(connection_, need, neighbours_, allowed_)) return *reason;
  if (kind == "listed") return why_forbidden("write " + rest(words), Allowed(allowed_, Author()));
  if (Set{"run", "read", "write", "use"}.contains(kind)) return why_forbidden(need, allowed_);
  if (kind == "copy" || kind == "volume") {
    const std::string first = word(words);
    return kind == "copy" ? why_no_copy(first, rest(words)) : why_no_volume(first, rest(words));
  }
  if (kind == "base") {
    const std::string origin = word(words);
    return why_no_base(origin, rest(words));
  }
  if (kind == "state") {
    const std::string identity = word(words);
    const std::string path = rest(words);
    if (storage_identity(path) == identity) return "";
    return fmt::format("does not share {}, where its firmware variables or its TPM are", path);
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
  if (kind == "network") {
    const auto network = own(virNetworkLookupByName(connection_, name.c_str()), virNetworkFree);
    return network && virNetworkIsActive(network.get()) == 1;
  }
  if (kind == "secret")
    return !!own(virSecretLookupByUUIDString(connection_, name.c_str()), virSecretFree);
  return kind == "filter" &&
         own(virNWFilterLookupByName(connection_, name.c_str()), virNWFilterFree);
}

std::string Needs::why_no_volume(const std::string& identity, const std::string& name) {
  pugi::xml_document document;
  pugi::xml_node source = add_volume_source(document, name);
  try {
    if (volume_identity(connection_, source) == identity || identity == "any") return "";
    source.append_attribute("mode") = "direct";
    if (volume_identity(connection_, source) == identity) return "";
  } catch (const Error&) {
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
  // This foretells the agent's answer. An active one is the domain itself, and so is a noted one.
  std::error_code ignored;
  const bool is_known = virDomainIsActive(same.get()) == 1 ||
                        std::filesystem::exists(Path(kGuardsDir) / uuid, ignored);
  return is_known ? "" : why_not_vacant(uuid);
}

// Any host can claim any UUID, and would get that domain's definition, firmware variables and TPM.
std::string Needs::why_not_vacant(const std::string& uuid) {
  constexpr char kSetting[] = "replace-definitions";
  if (std::ranges::count(allowed_, kSetting) != 0 || !find_domain(connection_, uuid)) return "";
  return fmt::format(
      "has a definition of its own with that UUID (undefine it, or add \"{}\" to its guests.allow)",
      kSetting);
}

}  // namespace gangway::guest::libvirt
