#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <strings.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <csignal>
#include <numeric>

#include "base/error.h"
#include "base/names.h"

namespace gangway::cli {
namespace {

constexpr char kDefaultConfig[] = "/etc/gangway/client.toml";

// How many letters must be added, removed or replaced.
size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t best = std::min({row[i] + 1, row[i - 1] + 1, diagonal + (letter != to[i - 1])});
      diagonal = std::exchange(row[i], best);
    }
  }
  return row.back();
}

// After a failed parse. Returns nothing unless an unknown word stands where a command should.
std::optional<std::string> suggest_command(const CLI::App& app) {
  const CLI::App* family = &app;
  std::string prefix;
  for (; !family->get_subcommands().empty(); family = family->get_subcommands().front()) {
    prefix += family->get_subcommands().front()->get_name() + " ";
  }
  const auto commands = family->get_subcommands(nullptr);
  const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
  if (commands.empty() || unknown.empty() || unknown.front().starts_with('-')) return std::nullopt;
  const CLI::App* nearest = std::ranges::min(commands, {}, [&](const CLI::App* command) {
    return edit_distance(unknown.front(), command->get_name());
  });
  return fmt::format("there is no command `{0}{1}`; did you mean `gangway {0}{2}`?", prefix,
                     printable(unknown.front()), nearest->get_name());
}

}  // namespace

Client& Invocation::client() {
  if (client_) return *client_;
  if (config.empty() && !std::filesystem::exists(kDefaultConfig)) {
    throw Error(Error::kInvalid,
                "which cluster? Give --config FILE, set GANGWAY_CONFIG, or write {}",
                kDefaultConfig);
  }
  return client_.emplace(config.empty() ? kDefaultConfig : config, parse_duration(timeout));
}

void Invocation::show(const Json& result, std::string_view words, Words kind) const {
  const bool is_exact = kind == Words::kExact && isatty(STDOUT_FILENO) == 0;
  print_result(json ? print_json(result, 2) : is_exact ? std::string(words) : printable(words));
}

void print_result(std::string_view text) {
  fmt::print("{}{}", text, text.ends_with('\n') ? "" : "\n");
  if (std::fflush(stdout) != 0 && errno != EPIPE)  // a reader such as `head` may have enough
    throw Error(Error::kFailed, "writing the result: {}", std::generic_category().message(errno));
}

CLI::App* add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      Invocation& invocation, std::function<void()> action) {
  CLI::App* command = parent.add_subcommand(name, summary);
  command->add_flag_callback("--json", [&] { invocation.json = true; }, "Print JSON");
  return command->callback(std::move(action));
}

CLI::App& add_family(CLI::App& app, const std::string& name, const std::string& summary) {
  return *app.add_subcommand(name, summary)->require_subcommand(1);
}

// An empty word is mostly a script's variable that was never set. It would be taken for a word that
// was left out, and so for the latest drain or the default limit. An empty label removes that
// label.
static void refuse_empty_words(const std::vector<std::string_view>& words) {
  const bool is_labelling = std::ranges::find(words, "label") < std::ranges::find(words, "list");
  std::string_view before = "gangway";
  for (const std::string_view word : words) {
    const bool is_joined = word.starts_with("--") && word.find('=') + 1 == word.size();
    const std::string_view option = is_joined ? word.substr(0, word.size() - 1) : before;
    const bool is_label = is_labelling && (option == "--group" || option == "--tenant");
    const size_t value = word.starts_with("--") ? word.find('=') + 1 : 0;
    const bool is_empty_list = word.find_first_not_of(',', value) == std::string_view::npos;
    if ((is_empty_list || is_joined) && !is_label)
      throw Error(Error::kInvalid, "the argument after `{}` is empty", option);
    // Without quotes that variable leaves no word, and a file may have any name, even `--dry-run`.
    if (before == "--report" && word.starts_with("--"))
      throw Error(Error::kInvalid, "`--report` needs a file, but is followed by `{}`", word);
    if ((before == "--run" || before == "--check" || before == "--reason") &&
        word.starts_with("--"))
      throw Error(Error::kInvalid, "`{}` needs a value, but is followed by `{}`", before, word);
    // CLI11 reads what is left of "$rack-h01" as -h, and the help ends with status 0.
    if (word.starts_with("-h") && word.size() > 2 && before != "--reason")
      throw Error(Error::kInvalid, "`{}` is neither an option nor a name", word);
    before = word;
  }
}

// A flag may have a value, as in `--dry-run=false`. CLI11 gives any word that it does not know to
// std::stoll, which throws or reads a part of it.
static void check_values_of_flags(CLI::App& command) {
  const auto check = [](const std::string& value) -> std::string {
    // CLI11 turns the value of a flag such as `--shared` into its opposite, 1 or -1.
    for (const char* word : {"true", "false", "yes", "no", "on", "off", "1", "0", "-1"}) {
      if (strcasecmp(value.c_str(), word) == 0) return "";
    }
    return fmt::format("\"{}\" is neither true nor false", printable(value));
  };
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) option->check(check);
  }
  for (CLI::App* inner : command.get_subcommands(nullptr)) check_values_of_flags(*inner);
}

// No name has a comma, so "r01,r02" is two names wherever several may be given.
static void split_lists_of_names(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string kind =
        option->nonpositional() ? option->get_type_name() : option->get_name(/*positional=*/true);
    if (option->get_items_expected_max() > 1 &&
        (kind == "PLACE" || kind == "RACK" || kind == "HOST" || kind == "NAME"))
      option->delimiter(',')->transform(
          [](const std::string& name) { return std::string(absl::StripAsciiWhitespace(name)); });
  }
  for (CLI::App* inner : command.get_subcommands(nullptr)) split_lists_of_names(*inner);
}

int run_command_line(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);

  Invocation invocation;
  CLI::App app("Gangway empties racks of running virtual machines for maintenance.", "gangway");
  app.require_subcommand(1)->fallthrough();
  app.set_version_flag("--version", "gangway " GANGWAY_VERSION);
  app.add_option("--config", invocation.config,
                 "The file with the cluster's addresses and your certificate")
      ->envname("GANGWAY_CONFIG")
      ->type_name("FILE");
  app.add_option("--timeout", invocation.timeout, "How long to wait for a coordinator to answer")
      ->capture_default_str()
      ->type_name("TIME");
  app.add_flag("--json", invocation.json, "Print JSON");
  add_drain_commands(app, invocation);
  add_stage_command(app, invocation);
  add_roll_commands(app, invocation);
  add_status_commands(app, invocation);
  add_doctor_command(app, invocation);
  add_place_commands(app, invocation);
  add_vm_commands(app, invocation);
  add_move_commands(app, invocation);
  split_lists_of_names(app);  // not those of certificates, which have lists of addresses
  add_certs_commands(app, invocation);
  check_values_of_flags(app);
  app.footer(  // last, or the subcommands would inherit it
      "A maintenance window:\n"
      "  gangway doctor r07            whether every host has what a drain needs\n"
      "  gangway drain r07 --dry-run   what would happen, and how long it would take\n"
      "  gangway drain r07             returns when r07 may be switched off\n"
      "  gangway uncordon r07 --return afterwards\n\n"
      "`gangway roll` does that for one rack after another.\n"
      "`gangway COMMAND --help` says more.");

  try {
    refuse_empty_words({argv + 1, argv + argc});
    app.parse(argc, argv);
    return invocation.status;
  } catch (const CLI::ParseError& error) {
    const std::optional<std::string> suggestion = suggest_command(app);
    if (!suggestion) return app.exit(error) == 0 ? kSuccess : kBadInput;
    fmt::print(stderr, "gangway: {}\n`gangway --help` lists them all.\n", *suggestion);
    return kBadInput;
  } catch (const Error& error) {
    fmt::print(stderr, "gangway: {}\n", printable(error.what()));
    const bool bad_input = error.kind() == Error::kInvalid || error.kind() == Error::kNotFound;
    return bad_input ? kBadInput : kError;
  } catch (const std::exception& error) {
    fmt::print(stderr, "gangway: {}\n", error.what());
    return kError;
  }
}

}  // namespace gangway::cli
