#include "libvirt/checks/access.h"

#include <algorithm>
#include <map>

#include "libvirt/checks/harmless_xml.h"
#include "libvirt/checks/own_files.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

// XPaths from <domain>. A path is written to, unless a later row says otherwise.
constexpr std::pair<const char*, const char*> kPaths[] = {
    {"write",
     ".//@*[starts-with(., '/')]|.//@file|.//@path|.//@dir|.//@socket|.//@volume|"
     "devices/disk//source/@dev|os/loader|os/nvram"},
    {"read",
     "os/loader[@readonly='yes' or @type='rom' or not(@*)]|os/nvram/@template|os/kernel|os/initrd|"
     "os/dtb|os/shim|devices/rng/backend|devices/disk[readonly]//source/@*[name()='file' or "
     "name()='dev' or "
     "name()='volume']|.//backingStore//source/@*[name()='file' or name()='dev' or "
     "name()='volume']"},
    {"run", "devices/emulator"},
    // libvirt chooses a new terminal, and a password is only text.
    {"", "devices/*[@type='pty']/source/@path|devices/console/@tty|devices/graphics/@passwd"},
};

constexpr char kKernels[] = "/var/lib/libvirt/boot";
// These may be read too, but only as firmware or as a source of random numbers.
constexpr const char* kSystemFiles[] = {"/usr/share/OVMF", "/usr/share/ovmf",    "/usr/share/AAVMF",
                                        "/usr/share/edk2", "/usr/share/seabios", "/usr/share/qemu",
                                        "/dev/urandom",    "/dev/random"};

// All of an element's text, as libvirt reads it. A comment may have cut it in two.
std::string text_of(const pugi::xpath_node& node) {
  return pugi::xpath_query(".").evaluate_string(node);
}

// libvirt only keeps the metadata.
pugi::xml_document without_metadata(pugi::xml_node domain) {
  pugi::xml_document document;
  document.append_copy(domain).remove_child("metadata");
  return document;
}

void add_paths(virConnectPtr connection, pugi::xml_node domain, std::set<std::string>& accesses) {
  std::map<std::pair<pugi::xml_node, pugi::xml_attribute>, std::string> kinds;
  for (const auto& [kind, paths] : kPaths) {
    for (const auto& found : domain.select_nodes(paths))
      kinds[{found.attribute() ? found.parent() : found.node(), found.attribute()}] = kind;
  }
  for (const pugi::xpath_node& own : own_files_of(domain))
    kinds.erase({own.attribute() ? own.parent() : own.node(), own.attribute()});
  for (const auto& [place, kind] : kinds) {
    const auto& [element, attribute] = place;
    const std::string path = attribute.name() == std::string_view("volume")
                                 ? path_of_volume(connection, element).string()
                                 : (attribute ? attribute.value() : text_of(element));
    if (!kind.empty() && !path.empty()) accesses.insert(fmt::format("{} {}", kind, path));
  }
}

// Where a path leads, or nothing if that is unclear. The links in /dev are this host's own names.
Path resolved(const Path& path) {
  if (!path.is_absolute()) return {};
  if (path.native().starts_with("/dev/") && path == path.lexically_normal()) return path;
  std::error_code ignored;
  const Path real = fs::weakly_canonical(path, ignored);
  return fs::is_symlink(real, ignored) ? Path() : real;
}

bool is_qemu(const Path& program) {
  return program == "/usr/bin/kvm" || program == "/usr/bin/qemu-kvm" ||
         program == "/usr/libexec/qemu-kvm" ||
         (program.parent_path() == "/usr/bin" &&
          program.filename().native().starts_with("qemu-system-"));
}

bool is_within(const Path& real, const Path& entry) {
  const Path within = real.lexically_relative(resolved(entry));
  return !real.empty() && !within.empty() && *within.begin() != "..";
}

bool is_allowed(const std::string& kind, const std::string& what, const Allowed& allowed) {
  if (kind == "run" && is_qemu(what)) return true;
  if (kind == "run" || kind == "use") return std::ranges::count(allowed, what) != 0;
  const Path real = resolved(what);
  const auto contains = [&](const Path& entry) { return is_within(real, entry); };
  if (std::ranges::any_of(allowed, contains)) return true;
  const auto lets_read = [&](std::string_view entry) {
    return entry.starts_with(kOnlyToRead) && contains(entry.substr(std::strlen(kOnlyToRead)));
  };
  if (kind == "read" && std::ranges::any_of(allowed, lets_read)) return true;
  if (kind == "read" && (contains(kKernels) || std::ranges::any_of(kSystemFiles, contains)))
    return true;
  // The host that wrote the XML gains nothing by a file that it could open itself.
  std::error_code ignored;
  const fs::file_type type = fs::status(real, ignored).type();
  // A definition may still name an image that has been ejected and deleted.
  const bool is_plain =
      type == fs::file_type::regular || (type == fs::file_type::not_found && kind == "read");
  return is_on_shared_storage(real) && is_plain &&
         (!allowed.author || has_shown_reach(*allowed.author, real, kind == "write"));
}

}  // namespace

std::set<Path> system_media_of(virConnectPtr connection, pugi::xml_node domain) {
  pugi::xml_document document;
  pugi::xml_node copy = document.append_copy(domain);
  for (const auto& found : copy.select_nodes("os/nvram/@template"))
    found.parent().remove_attribute(found.attribute());
  for (const auto& found : copy.select_nodes("os/loader|devices/rng"))
    found.parent().remove_child(found.node());
  std::set<Path> media;
  for (const std::string& access : path_accesses_of(connection, copy)) {
    if (!access.starts_with("read ")) continue;
    const Path real = resolved(access.substr(access.find(' ') + 1));
    const auto contains = [&](const Path& entry) { return is_within(real, entry); };
    if (std::ranges::any_of(kSystemFiles, contains)) media.insert(real);
  }
  return media;
}

std::string why_no_medium(const Path& real, const Allowed& allowed) {
  if (std::ranges::any_of(allowed, [&](const Path& entry) { return is_within(real, entry); }))
    return "";
  return fmt::format(
      "does not let it have {:.200} as a disk or a kernel (add that to its guests.allow)",
      real.string());
}

std::set<std::string> accesses_of(virConnectPtr connection, pugi::xml_node domain) {
  const pugi::xml_document document = without_metadata(domain);
  const pugi::xml_node copy = document.first_child();
  remove_own_backing_labels(connection, copy);
  std::set<std::string> accesses = unknown_parts_of(copy);
  add_paths(connection, copy, accesses);
  // libvirt would copy a device without end.
  for (const pugi::xpath_node& found : copy.select_nodes(".//@template")) {
    if (is_within(resolved(text_of(found)), "/dev"))
      accesses.insert(fmt::format("use {}/@template", found.parent().name()));
  }
  return accesses;
}

std::set<std::string> path_accesses_of(virConnectPtr connection, pugi::xml_node domain) {
  std::set<std::string> accesses;
  add_paths(connection, without_metadata(domain).first_child(), accesses);
  return accesses;
}

std::string why_forbidden(const std::string& access, const Allowed& allowed) {
  const std::string kind = access.substr(0, access.find(' '));
  const std::string what = access.substr(access.find(' ') + 1);
  if (is_allowed(kind, what, allowed)) return "";
  const bool lacks_only_proof =
      allowed.author && is_allowed(kind, what, {allowed.begin(), allowed.end()});
  return fmt::format("does not let it {} {:.200} {}(add that to its guests.allow)", kind, what,
                     lacks_only_proof ? "unless its own host can write to that directory " : "");
}

std::string entry_for(const std::string& need) {
  const std::string kind = need.substr(0, need.find(' '));
  std::string what = need.substr(need.find(' ') + 1);
  if (kind == "listed" || kind == "medium") return what;
  const bool is_access = kind == "run" || kind == "use" || kind == "read" || kind == "write";
  return is_access && !is_allowed(kind, what, {}) ? what : "";
}

bool is_open_to_domains(const Path& path, const Allowed& allowed) {
  if (is_allowed("read", path, allowed) || is_allowed("run", path, allowed)) return true;
  std::error_code ignored;
  Path above = resolved(path);
  while (above.has_relative_path() && !fs::exists(above, ignored)) above = above.parent_path();
  const auto storage = storage_identity(above);
  return storage && !is_local_storage(*storage);
}

void show_reach_of(const std::set<std::string>& accesses, const std::string& host,
                   proto::LibvirtDomain& domain) {
  for (const std::string& access : accesses) {
    const bool writes = access.starts_with("write ");
    if (!writes && !access.starts_with("read ")) continue;
    const std::string path = access.substr(access.find(' ') + 1);
    const Path real = resolved(path);
    if (!is_on_shared_storage(real)) {
      // This host may be the server from which others have it.
      if (!writes && !is_allowed("read", path, {})) domain.add_seen(glance_at(real));
    } else if (!show_reach(real, host)) {
      writes ? domain.add_needs("listed " + path) : domain.add_seen(glance_at(real));
    }
  }
}

}  // namespace gangway::libvirt
