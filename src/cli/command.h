// What the commands of `gangway` have in common.
#pragma once

#include <CLI/App.hpp>

#include "base/json.h"
#include "cli/client.h"

namespace gangway::cli {

enum ExitStatus { kSuccess = 0, kError = 1, kBadInput = 2, kGuestsLeftBehind = 3 };

// One run of the program. A command that fails throws Error.
class Invocation {
 public:
  std::string config;
  std::string timeout = "60s";
  bool json = false;
  ExitStatus status = kSuccess;

  Client& client();
  // Prints a command's result: as JSON if that was asked for, or else in words. Exact words are
  // made safe only for a terminal.
  enum class Words { kPrintable, kExact };
  void show(const Json& result, std::string_view words, Words kind = Words::kPrintable) const;

 private:
  std::optional<Client> client_;
};

// Adds a subcommand that calls `action`, and lists the common flags. Only command.cc makes a
// CLI::App, because each file that does so compiles most of CLI11.
CLI::App* add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      Invocation& invocation, std::function<void()> action);
// Returns a function (parent, name, summary, action) that does so for action(invocation, *options).
auto command_adder(Invocation& invocation, auto options) {
  return
      [&invocation, options](CLI::App& parent, const char* name, const char* summary, auto action) {
        return add_command(parent, name, summary, invocation,
                           [&invocation, options, action] { action(invocation, *options); });
      };
}
// Adds a subcommand that only holds others.
CLI::App& add_family(CLI::App& app, const std::string& name, const std::string& summary);

// Adds an option with a value, whose kind `--help` shows as `kind`, such as TIME.
CLI::Option* add_value(CLI::App* command, const char* name, const char* kind, auto& value,
                       const char* help) {
  return command->add_option(name, value, help)->type_name(kind);
}

// Each is in the file of its name in commands/.
void add_drain_commands(CLI::App& app, Invocation& invocation);
void add_stage_command(CLI::App& app, Invocation& invocation);
void add_roll_commands(CLI::App& app, Invocation& invocation);
void add_place_commands(CLI::App& app, Invocation& invocation);
void add_vm_commands(CLI::App& app, Invocation& invocation);
void add_move_commands(CLI::App& app, Invocation& invocation);  // after that one
void add_status_commands(CLI::App& app, Invocation& invocation);
void add_doctor_command(CLI::App& app, Invocation& invocation);
void add_certs_commands(CLI::App& app, Invocation& invocation);

void print_result(std::string_view text);  // as Invocation::show() does, once it has the text

}  // namespace gangway::cli
