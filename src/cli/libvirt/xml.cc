// Keeps the addresses of the nodes and attributes that have been read.
#include "cli/libvirt/xml.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "cli/error.h"

namespace baton::cli::libvirt {
namespace {

constexpr unsigned kParsing = pugi::parse_default | pugi::parse_trim_pcdata;

const void* address_of(const pugi::xpath_node& node) {
  if (node.attribute()) return node.attribute().internal_object();
  return node.node().internal_object();
}

// It comes from a file, and goes to a terminal.
std::string printable(std::string text) {
  constexpr size_t kLongest = 100;
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  return text.size() > kLongest ? text.substr(0, kLongest) + "..." : text;
}

std::string path_of(Element element) {
  const std::string path = element.path();
  const size_t below_root = path.find('/', 1);
  return below_root == std::string::npos ? "" : path.substr(below_root + 1);
}

}  // namespace

Xml::Xml(const std::string& name, const std::string& text) {
  const pugi::xml_parse_result result = document_.load_buffer(text.data(), text.size(), kParsing);
  // The library's offsets are those of the text in UTF-8, and the rest of a domain is ASCII.
  const char line_end = text.find('\n') == std::string::npos ? '\r' : '\n';
  for (ptrdiff_t offset = 0; const char letter : text) {
    if (letter == line_end) line_ends_.push_back(offset);
    if (letter != '\0') ++offset;
  }
  if (result.encoding == pugi::encoding_utf8 && !google::protobuf::internal::IsStructurallyValidUTF8(text))
    throw Error(Exit::kBadInput, name + " is not UTF-8; save it as that");
  if (!result) {
    throw Error(Exit::kBadInput, fmt::format("{}, line {}: {}; give a domain's XML, as `virsh dumpxml` prints it", name,
                                             line_at(result.offset), absl::AsciiStrToLower(result.description())));
  }
  if (all(document_, "*").size() > 1 || !has(document_, "domain"))
    throw Error(Exit::kBadInput, name + " must hold one <domain> and nothing else, as `virsh dumpxml` prints it");
  mark(root());
}

size_t Xml::line_at(ptrdiff_t offset) const {
  return std::ranges::lower_bound(line_ends_, offset) - line_ends_.begin() + 1;
}

std::vector<Element> Xml::all(Element from, const std::string& path) {
  pugi::xpath_node_set matches = from.select_nodes(path.c_str());
  matches.sort();
  std::vector<Element> elements;
  for (const pugi::xpath_node& match : matches) elements.push_back(match.node());
  return elements;
}

bool Xml::has(Element from, const std::string& path) {
  return pugi::xpath_query(path.c_str()).evaluate_boolean(from);
}

std::string Xml::peek(Element from, const std::string& path) {
  return pugi::xpath_query(path.c_str()).evaluate_string(from);
}

Part Xml::part(const pugi::xpath_node& node) const {
  const bool is_element = node.node().type() == pugi::node_element;
  const Element element = is_element ? node.node() : node.parent();
  std::string what = path_of(element);
  if (const pugi::xml_attribute attribute = node.attribute()) {
    what += fmt::format("{}@{}='{}'", what.empty() ? "" : "/", attribute.name(), attribute.value());
  } else if (!is_element) {
    what += fmt::format(" '{}'", node.node().value());
  } else if (const pugi::xml_attribute first = element.first_attribute()) {
    what += fmt::format(" {}='{}'", first.name(), first.value());
  }
  return {printable(what), line_at(element.offset_debug())};
}

void Xml::mark(const pugi::xpath_node& node) {
  read_.insert(address_of(node));
  for (Element around = node.parent(); around; around = around.parent()) read_.insert(address_of(around));
}

std::string Xml::take(Element from, const std::string& path) {
  const pugi::xpath_node match = from.select_node(path.c_str());
  if (!match) return "";
  mark(match);
  if (match.attribute()) return match.attribute().value();
  // A comment or a CDATA section splits the text.
  std::string text;
  for (const Element piece : all(match.node(), "text()")) {
    mark(piece);
    text += piece.value();
  }
  return text;
}

std::vector<Part> Xml::take_all(Element from, const std::string& path) {
  pugi::xpath_node_set matches = from.select_nodes(path.c_str());
  matches.sort();
  std::vector<Part> parts;
  for (const pugi::xpath_node& match : matches) {
    if (read_.contains(address_of(match))) continue;
    parts.push_back(part(match));
    mark(match);
    wholly_read_.insert(address_of(match));
  }
  return parts;
}

// It goes only as deep as a reader has.
void Xml::add_unread(Element element, std::vector<Part>& parts) const {
  if (wholly_read_.contains(address_of(element))) return;
  if (!read_.contains(address_of(element))) return parts.push_back(part(element));
  for (const pugi::xml_attribute attribute : element.attributes()) {
    const bool declares_prefix = std::string_view(attribute.name()).starts_with("xmlns:");
    if (!declares_prefix && !read_.contains(attribute.internal_object())) parts.push_back(part({attribute, element}));
  }
  for (const Element child : element.children()) add_unread(child, parts);
}

std::vector<Part> Xml::unread() const {
  std::vector<Part> parts;
  add_unread(root(), parts);
  return parts;
}

}  // namespace baton::cli::libvirt
