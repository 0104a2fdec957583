#pragma once

#include "base/file.h"
#include "dedup/verified_pages.h"
#include "replication/writer.h"

namespace gangway::dedup {

// The optional log of every page that crosses the core to this host, for an audit. Its format is in
// docs/configuration.md. Loop only.
class ArrivalsLog {
 public:
  explicit ArrivalsLog(const Path& path);  // an empty path turns it off

  // Logs a batch. The callbacks that it returns log when the batch is replicated and synced.
  replication::DurabilityCallbacks note(const std::string& gang, std::string_view isolated_tenant,
                                        const VerifiedPages& pages, size_t wire_bytes);
  // Logs what has crossed for a local file, with the chunks that this host had claimed.
  void note_chunks(const std::string& gang, std::string_view isolated_tenant,
                   std::span<const page::Hashes> chunks, size_t wire_bytes);

 private:
  File file_;
};

}  // namespace gangway::dedup
