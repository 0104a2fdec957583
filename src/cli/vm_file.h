#pragma once

#include <vector>

#include "base/file.h"
#include "proto/api.pb.h"

namespace gangway::cli {

// Reads a file of [[vm]] tables, as lab/emulated-guests.md describes it. Throws Error::kInvalid.
std::vector<api::NewVm> read_definitions(const Path& file);

}  // namespace gangway::cli
