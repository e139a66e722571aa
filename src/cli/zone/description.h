// A zone's description: a TOML file with a table for each cell. docs/zones.md has its keys.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/client.h"

namespace baton::cli {

struct Cell {
  Access access;
  // Its controllers' --web addresses.
  std::vector<std::string> web;
  // Set if `baton up` made it.
  std::filesystem::path local_dir;
};

// By name.
using Cells = std::map<std::string, Cell>;

// A relative path in it is taken from the file's folder. Throws an Error that names the line.
Cells read_zone(const std::filesystem::path& file);
void write_zone(const std::filesystem::path& file, const Cells& cells);

}  // namespace baton::cli
