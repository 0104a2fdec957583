// What the commands of `gangway` have in common. Each file of this folder adds one family of them.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "base/file.h"

namespace gangway::cli {

enum ExitStatus { kSuccess = 0, kError = 1, kBadInput = 2, kGuestsLeftBehind = 3 };

// One run of the program. A command that fails throws Error.
struct Invocation {
  Path config;
  bool json = false;
  ExitStatus status = kSuccess;
};

void add_certs_commands(CLI::App& app, Invocation& invocation);

}  // namespace gangway::cli
