// Keeps copies of the state that a move removes from a host, and puts them back. `domain` is a
// <domain>. The calls block, sync what they write, throw Error, and ask no libvirtd.
#pragma once

#include <map>
#include <pugixml.hpp>

#include "base/file.h"
#include "proto/domains.pb.h"

namespace gangway::libvirt {

inline constexpr char kCopies[] = "/var/lib/libvirt/gangway";

// Writes these files, by name, into a folder under kCopies/UUID, and returns that.
Path keep(const std::string& uuid, const std::map<std::string, std::string>& files);
std::map<std::string, std::string> files_of_tpms(pugi::xml_node versions);  // of each <domain>

// A note lies beside a domain's copies for as long as one may have to be put back.
Path note_of(const std::string& uuid, const char* kind);
void remove_note(const std::string& uuid, const char* kind);
// From a note with DomainFiles, if there is one. It leaves what the domain has already.
void put_back_state(pugi::xml_node domain, const char* kind);

// ---- The TPM of a transient domain, which libvirt deletes with the source's paused copy

void keep_tpm_of_spare(const std::string& name);  // before that is ended
void forget_spare(const std::string& uuid);       // as a move begins, since its copy is then old

// For a domain that is to be settled here. Throws Error::kConflict unless its variables and its TPM
// are where the request's `state` demands. It changes nothing. `is_set_aside`: what is here may
// be another domain's, so the guest would not get it even with --accept-state.
void require_state(pugi::xml_node domain, const proto::DefineDomain& request,
                   const std::string& host, bool is_set_aside = false);
void put_back_tpm_of_spare(pugi::xml_node domain);  // comes next, at the move's source

}  // namespace gangway::libvirt
