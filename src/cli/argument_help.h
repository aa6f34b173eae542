#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

// What the command lines of `epochstore` and the benchmarks accept and explain beyond CLI11.
namespace epochstore::cli {

// Lets each option of `parser` and its subcommands take a unit, as in 10GB or 30s, if its name ends
// in -bytes, -ms or -seconds. Call it after adding the options.
void accept_units(CLI::App& parser);

// After a failed parse, describes the first argument that is not one of the expected subcommands.
std::optional<std::string> describe_unknown_command(const CLI::App& parser);

}  // namespace epochstore::cli
