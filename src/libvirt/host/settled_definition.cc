#include "libvirt/host/settled_definition.h"

#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include "libvirt/checks/arrival_claim.h"
#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/checks/named_disks.h"
#include "libvirt/checks/needs.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/checkpoints.h"
#include "libvirt/inventory/definitions.h"
#include "libvirt/inventory/description.h"
#include "libvirt/inventory/kept_copies.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/kept_state.h"

namespace gangway::libvirt {
namespace {

struct Settling {
  std::map<Path, std::string> disputed_formats(pugi::xml_node domain, pugi::xml_node saved) const;
  Error cannot_advise(const DiskFiles& own, const DiskFiles& saved) const;
  void name_disks(pugi::xml_node domain, bool is_own) const;
  void require_own_state(const DomainHandle& own) const;
  void require_same_as_saved(const DomainHandle& own) const;
  void keep_as_it_is(const DomainHandle& own) const;
  void change_own(const DomainHandle& own) const;
  void require_named_parts(pugi::xml_node domain) const;
  void define_saved() const;

  virConnectPtr connection;
  const proto::DefineDomain& request;
  const std::string& host;
  const Allowed& allowed;
  const std::string& guest = request.definition().name();
  const std::string& uuid = request.definition().libvirt().uuid();
};

// The saved format of each file to which `domain` gives another, without the administrator's word.
std::map<Path, std::string> Settling::disputed_formats(pugi::xml_node domain,
                                                       pugi::xml_node saved) const {
  std::set<std::string> named;
  for (const auto& [target, file] : request.award().disks()) named.insert(file);
  std::map<FileId, std::string> assumed;
  for (const auto& [file, format] : formats_of(connection, domain)) {
    const auto id = file_id(file);
    if (id && !named.contains(fmt::format("{}:{}", format, file.string()))) assumed[*id] = format;
  }
  std::map<Path, std::string> disputed;
  for (const auto& [file, format] : formats_of(connection, saved)) {
    const auto id = file_id(file);
    if (id && assumed.contains(*id) && assumed[*id] != format) disputed[file] = format;
  }
  return disputed;
}

// It has no command that is ready to run, since either file may be a base image by now.
Error Settling::cannot_advise(const DiskFiles& own, const DiskFiles& saved) const {
  std::string known, options;
  for (const auto& [whose, files] : {std::pair{host, own}, {"the store", saved}}) {
    for (const auto& [target, file] : files)
      known += fmt::format("{} {} has {}={}", known.empty() ? ":" : ";", whose, target, file);
  }
  for (const auto& [target, file] : own.empty() ? saved : own)
    options += fmt::format(" --disk {}=FILE", target);
  return {Error::kConflict,
          "its definition may be out of date, and Gangway cannot tell which files the guest wrote "
          "last{}. Find those, and run `gangway vm settle {} --on {}{}`",
          known,
          guest,
          host,
          options};
}

void Settling::name_disks(pugi::xml_node domain, bool is_own) const {
  DiskFiles named(request.award().disks().begin(), request.award().disks().end());
  const DiskFiles own = written_disks_of(connection, domain);
  set_disks(connection, domain, named, {allowed.begin(), allowed.end()});
  // This host's definition may be much older than the saved one, or newer.
  pugi::xml_document xml;
  if (request.has_saved()) xml = parse_foreign_xml(unpack_xml(request.saved()));
  const std::map<Path, std::string> disputed = disputed_formats(domain, xml.first_child());
  if (named.size() == own.size()) {
    if (disputed.empty()) return;
    const auto& [file, format] = *disputed.begin();
    throw Error(
        Error::kInvalid,
        "{0:.200} had the format {1:.20} at its move, and would get another on {2}. Give its "
        "format, as in {1:.20}:FILE. For a backing file, correct it there with `virsh edit`",
        file.string(), format, host);
  }
  DiskFiles saved = written_disks_of(connection, xml.first_child());
  const int64_t at = request.saved().saved_unix_ms();
  // An end of the move has a definition that is no older than that move, and may be newer than the
  // store's. Any other host depends on the store's, which has a time only if it is from that move.
  const bool is_end = is_own && std::filesystem::exists(Path(kMoveFiles) / uuid);
  const auto differs = [&](const auto& disk) {
    return !named.contains(disk.first) && saved.contains(disk.first) &&
           saved[disk.first] != disk.second;
  };
  if (is_end ? std::ranges::any_of(own, differs) : at == 0)
    throw cannot_advise(is_own ? own : DiskFiles(), saved);
  std::string options;
  for (const auto& [target, file] : own) {
    named.try_emplace(target, saved.contains(target) ? saved[target] : file);
    if (const auto format = disputed.find(named[target]); format != disputed.end())
      named[target].insert(0, format->second + ":");
    options += fmt::format(" --disk {}='{}'", target,
                           absl::StrReplaceAll(named[target], {{"'", "'\\''"}}));
  }
  throw Error(
      Error::kConflict,
      "its definition may be out of date: it is from its move{}, and Gangway cannot know of "
      "a snapshot, commit or copy since. If there was none, run `gangway vm settle {} --on "
      "{}{}`. Otherwise name the files that the guest wrote last",
      at == 0 ? "" : fmt::format(" at {:%F %T} UTC", fmt::gmtime(at / 1000)), guest, host, options);
}

// Unless the guest ran here last, this host's definition may be from before it got its TPM.
void Settling::require_own_state(const DomainHandle& own) const {
  require_state(versions_of(own).last_child(), request, host);
  if (request.has_saved() && request.state() == proto::DefineDomain::SHARED_STORAGE)
    require_state(parse_foreign_xml(unpack_xml(request.saved())).first_child(), request, host);
}

void Settling::require_same_as_saved(const DomainHandle& own) const {
  if (!own || is_placeholder(virDomainGetName(own.get()))) return;
  const unsigned flags = (is_defined(own) ? VIR_DOMAIN_XML_INACTIVE : 0) | VIR_DOMAIN_XML_SECURE |
                         VIR_DOMAIN_XML_MIGRATABLE;
  const proto::SavedDomain& saved = request.saved();
  if (xml_of(own, flags) == unpack_xml(saved)) {
    // A destination gets these only after the handover.
    if (is_arriving(virDomainGetName(own.get()))) return;
    proto::SavedDomain here;
    pack_checkpoints(own, here);
    if (has_autostart(own) == saved.autostart() &&
        unpack_checkpoints(here) == unpack_checkpoints(saved))
      return;
    throw Error(Error::kConflict,
                "the store has another autostart or other checkpoints for {0} than {1} has, "
                "perhaps from an earlier move; settle it on {1}",
                guest, host);
  }
  throw Error(Error::kConflict,
              "the store's definition of {0} differs from the one on {1}, and may be from an "
              "earlier move; settle it on {1}, "
              "or first copy that one with `virsh dumpxml` and `virsh define`",
              guest, host);
}

// The other hosts are about to undefine the domain, so this one must have all that they have.
void Settling::keep_as_it_is(const DomainHandle& own) const {
  if (!own || is_placeholder(virDomainGetName(own.get())))
    throw Error(Error::kConflict, "{} no longer has it; settle it again", host);
  refuse_if_arriving(own);
  if (request.saved().persistent() && !is_defined(own)) {
    throw Error(Error::kConflict,
                "it has no definition on {}; first give it one with `virsh define`", host);
  }
  if (!request.only_check()) set_autostart(own, has_autostart(own));  // which syncs
}

void Settling::change_own(const DomainHandle& own) const {
  if (const Path memory = managed_save_of(own); std::filesystem::exists(memory)) {
    throw Error(Error::kConflict,
                "its managed save on {1} may be older than its disks, and would then corrupt them. "
                "Move {2} away, and run `gangway vm settle {0} --on {1}`. Put it back only if the "
                "guest has not run since that save",
                guest, host, memory.string());
  }
  const pugi::xml_document xml =
      parse_xml(xml_of(own, VIR_DOMAIN_XML_SECURE | (is_defined(own) ? VIR_DOMAIN_XML_INACTIVE
                                                                     : VIR_DOMAIN_XML_MIGRATABLE)));
  name_disks(xml.first_child(), /*is_own=*/true);
  if (request.only_check()) return;
  if (request.saved().author() == host) put_back_tpm_of_spare(xml.first_child());
  define(connection, print_xml(xml.first_child()));
}

// A move compares more, but these needs the XML alone can tell.
void Settling::require_named_parts(pugi::xml_node domain) const {
  Needs here(connection, allowed);
  for (const std::string& need : Needs::named_in(domain)) {
    if (const std::string why = here.why_unmet(need); !why.empty())
      throw Error(Error::kConflict, "{} could not start it, since it {}", host, why);
  }
}

void Settling::define_saved() const {
  if (!request.has_saved()) {
    throw Error(Error::kConflict,
                "{0} no longer has its definition; run `gangway vm settle {1} --on {0}`", host,
                guest);
  }
  const bool is_foreign = request.saved().author() != host;
  const pugi::xml_document xml = parse_foreign_xml(unpack_xml(request.saved()));
  const proto::LibvirtDomain domain = read_definition(xml.child("domain")).libvirt();
  const ArrivalClaim claim(unpack_xml(request.saved()));
  require_state(xml.child("domain"), request, host, is_foreign);
  const std::set<std::string> saved = accesses_of(connection, xml.child("domain"));
  name_disks(xml.child("domain"), /*is_own=*/false);
  Allowed vouched = allowed;  // its author has shown nothing about the files that were named
  for (const std::string& access : accesses_of(connection, xml.child("domain"))) {
    if (!saved.contains(access) && !access.starts_with("use "))
      vouched.push_back(access.substr(access.find(' ') + 1));
  }
  if (is_foreign) checked_xml(connection, print_xml(xml.child("domain")), uuid, vouched);
  const DomainHandle namesake(virDomainLookupByName(connection, domain.name().c_str()));
  if (namesake && uuid_of(namesake.get()) != uuid)
    throw Error(Error::kConflict, "{} has another domain of that name; `virsh domrename` that",
                host);
  // A manager makes what its domain needs at each start.
  if (request.only_check() && is_foreign && domain.manager().empty())
    require_named_parts(xml.child("domain"));
  if (request.only_check()) return;
  remove_placeholder(connection, uuid);
  if (is_foreign && request.state() != proto::DefineDomain::ANY_STORAGE)
    set_left_state_aside(connection, xml.child("domain"), allowed);
  if (!is_foreign) put_back_tpm_of_spare(xml.child("domain"));
  define(connection, print_xml(xml.child("domain")));
}

}  // namespace

void settle_definition(virConnectPtr connection, const proto::DefineDomain& request,
                       const std::string& host, const Allowed& allowed) {
  const Settling settling{connection, request, host, allowed};
  const DomainHandle own = find_domain(connection, settling.uuid);
  if (request.award().as_it_is() && request.award().defines())
    return settling.require_same_as_saved(own);
  proto::LibvirtDomain here = request.definition().libvirt();
  if (own) here.set_name(virDomainGetName(own.get()));
  if (own && check(virDomainIsActive(own.get())) != 0 && !has_process(here)) {
    throw Error(Error::kConflict,
                "libvirt on {} lists it as active, but it has no QEMU; restart that libvirtd",
                host);
  }
  // A source defines its paused copy of a transient domain before it ends that.
  const bool has_own = own && !is_placeholder(here.name()) &&
                       (is_defined(own) || (request.only_check() && !request.award().defines() &&
                                            !is_arriving(here.name())));
  if (has_own) settling.require_own_state(own);
  if (request.award().as_it_is()) return settling.keep_as_it_is(own);
  unpack_checkpoints(request.saved());  // so that bad ones refuse the request
  has_own ? settling.change_own(own) : settling.define_saved();
  if (request.only_check() || !request.award().defines()) return;
  const DomainHandle defined = get_domain(connection, settling.uuid);
  add_checkpoints(defined, request.saved());
  set_autostart(defined, request.saved().autostart() || has_autostart(defined));
  give_autostart_once(defined, request.saved().autostart_once());
}

}  // namespace gangway::libvirt
