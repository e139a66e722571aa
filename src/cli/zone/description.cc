// Reads and writes the file with toml++.
#include "cli/zone/description.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <fstream>

#include "base/address.h"
#include "base/ids.h"
#include "cli/error.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse(const fs::path& file, const toml::source_region& where, std::string_view problem) {
  throw Error(Exit::kBadInput, fmt::format("line {} of {}: {}", where.begin.line, file.string(), problem));
}

std::string text_of(const fs::path& file, const toml::node& value) {
  if (!value.is_string() || value.ref<std::string>().empty()) refuse(file, value.source(), "this must be some text");
  return value.ref<std::string>();
}

std::vector<std::string> addresses_of(const fs::path& file, const toml::node& value) {
  if (!value.is_array()) refuse(file, value.source(), R"(this must be a list, such as ["HOST:PORT"])");
  std::vector<std::string> addresses;
  for (const toml::node& item : *value.as_array()) {
    const std::string problem = problem_with_dialling(addresses.emplace_back(text_of(file, item)));
    if (!problem.empty()) refuse(file, item.source(), problem);
  }
  return addresses;
}

Cell cell_of(const fs::path& file, const toml::node& table) {
  if (!table.is_table()) refuse(file, table.source(), "a cell must be a table, such as [cells.a]");
  const fs::path folder = fs::absolute(file).parent_path();
  Cell cell;
  for (const auto& [key, value] : *table.as_table()) {
    if (key == "controllers") {
      cell.access.controllers = addresses_of(file, value);
    } else if (key == "web") {
      cell.web = addresses_of(file, value);
    } else if (key == "certs") {
      cell.access.certs = folder / text_of(file, value);
    } else if (key == "local_dir") {
      cell.local_dir = folder / text_of(file, value);
    } else {
      refuse(file, key.source(), fmt::format("a cell has controllers, certs and web, but no '{}'", key.str()));
    }
  }
  if (cell.access.controllers.empty()) refuse(file, table.source(), "a cell needs its controllers' addresses");
  return cell;
}

toml::array array_of(const std::vector<std::string>& items) {
  toml::array array;
  array.insert(array.end(), items.begin(), items.end());
  return array;
}

}  // namespace

Cells read_zone(const fs::path& file) try {
  if (std::error_code ignored; fs::is_directory(file, ignored) || !std::ifstream(file))
    throw Error(Exit::kBadInput, fmt::format("cannot read {}, the zone's description", file.string()));
  Cells cells;
  std::map<std::string, std::string> cell_at;
  const toml::table zone = toml::parse_file(file.string());
  for (const auto& [key, tables] : zone) {
    if (key != "cells" || !tables.is_table()) refuse(file, key.source(), "it may hold only tables named [cells.NAME]");
    for (const auto& [name, table] : *tables.as_table()) {
      if (!is_valid_name(std::string{name.str()}))
        refuse(file, name.source(), "a cell's name may hold only letters, digits, '-', '_' and '.'");
      for (const std::string& address : (cells[std::string{name.str()}] = cell_of(file, table)).access.controllers) {
        const std::string& first = cell_at.emplace(address, name.str()).first->second;
        if (first != name.str()) refuse(file, name.source(), fmt::format("{} is in cell {} too", address, first));
      }
    }
  }
  if (cells.empty()) throw Error(Exit::kBadInput, fmt::format("{} has no table named [cells.NAME]", file.string()));
  return cells;
} catch (const toml::parse_error& error) {
  refuse(file, error.source(), error.description());
}

void write_zone(const fs::path& file, const Cells& cells) {
  toml::table tables;
  for (const auto& [name, cell] : cells) {
    tables.insert(name, toml::table{{"controllers", array_of(cell.access.controllers)},
                                    {"web", array_of(cell.web)},
                                    {"certs", cell.access.certs},
                                    {"local_dir", cell.local_dir.string()}});
  }
  const fs::path draft = file.string() + ".new";
  std::ofstream stream(draft);
  stream.exceptions(std::ios::failbit | std::ios::badbit);
  stream << toml::table{{"cells", std::move(tables)}} << std::endl;
  fs::rename(draft, file);
}

}  // namespace baton::cli
