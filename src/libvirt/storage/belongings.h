// The one list of the files that a domain owns or needs. It goes by the domain's XML, by what
// libvirt implies, and by the images' headers. `domain` is a <domain>: an active domain has one as
// it runs, and may have another for its next boot.
#pragma once

#include <pugixml.hpp>
#include <vector>

#include "base/file.h"
#include "libvirt/connection/connection.h"

namespace gangway::libvirt {

struct Belonging {
  enum Kind {
    kVariables,  // of its firmware
    kTpm,        // the state of an emulated one
    kDisk,       // an image or a data file that the guest writes
    kMedium,     // one that it only reads
    kBase,       // a backing file, or the data file of one
    kKernel,     // or another file that QEMU boots directly
  };
  Kind kind;
  Path path;                 // there may be no such file yet
  bool is_optional = false;  // libvirt starts the domain without it
  std::string volume{};      // POOL/VOLUME, if each host finds it by that and not by its path
  bool operator==(const Belonging&) const = default;
};

// Only its variables and its TPM. If one is missing, libvirt makes a blank one without a word. This
// does no I/O.
std::vector<Belonging> state_files_of(pugi::xml_node domain);
std::string_view name_of_state(const Belonging& state);  // for a message

// All of them, but for the state and the disks that `running` has too. It blocks, and is for the
// work of a Connection's call. Throws Error::kInvalid for an image whose header it cannot follow.
std::vector<Belonging> belongings_of(virConnectPtr connection, pugi::xml_node domain,
                                     pugi::xml_node running = {});

// `name` is a path or POOL/VOLUME. Empty if that is no file of this host.
Path file_named(virConnectPtr connection, const std::string& name);

// A <domain> for each XML that a domain of this host has. It waits for no job.
pugi::xml_document versions_of(const DomainHandle& domain);

}  // namespace gangway::libvirt
