//! Reads what each of a crate's modules defines, brings in and mentions.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use proc_macro2::{TokenStream, TokenTree};
use syn::ext::IdentExt;
use syn::visit::{self, Visit};
use syn::{Attribute, Ident, Item, UseTree, Visibility};

use crate::modules::{Module, Modules, Segments};

pub(crate) fn read_crate(root: &Path) -> Result<Modules> {
    let mut modules = Modules::default();
    add(&mut modules, Vec::new(), &root.with_file_name(""), &parse(root)?)?;
    Ok(modules)
}

fn parse(file: &Path) -> Result<Vec<Item>> {
    let items = || anyhow::Ok(syn::parse_file(&fs::read_to_string(file)?)?.items);
    items().with_context(|| format!("cannot read {}", file.display()))
}

/// Adds the module at `path` and its descendants, whose files are in `folder`.
fn add(modules: &mut Modules, path: Segments, folder: &Path, items: &[Item]) -> Result<()> {
    let mut module = Module::default();
    for item in items {
        let (attributes, name) = heading_of(item);
        if attributes.iter().any(is_for_tests) {
            continue;
        }
        let Item::Mod(child) = item else {
            module.defined.extend(name.map(text));
            module.visit_item(item);
            continue;
        };
        let folder = folder.join(text(&child.ident));
        let path = [path.as_slice(), &[text(&child.ident)]].concat();
        let file = Some(folder.join("mod.rs")).filter(|it| it.exists());
        match &child.content {
            Some((_, items)) => add(modules, path, &folder, items)?,
            None => {
                add(modules, path, &folder, &parse(&file.unwrap_or(folder.with_extension("rs")))?)?
            }
        }
    }
    modules.0.insert(path, module);
    Ok(())
}

fn heading_of(item: &Item) -> (&[Attribute], Option<&Ident>) {
    match item {
        Item::Const(it) => (&it.attrs, Some(&it.ident)),
        Item::Enum(it) => (&it.attrs, Some(&it.ident)),
        Item::Fn(it) => (&it.attrs, Some(&it.sig.ident)),
        Item::Impl(it) => (&it.attrs, None),
        Item::Macro(it) => (&it.attrs, it.ident.as_ref()),
        Item::Mod(it) => (&it.attrs, Some(&it.ident)),
        Item::Static(it) => (&it.attrs, Some(&it.ident)),
        Item::Struct(it) => (&it.attrs, Some(&it.ident)),
        Item::Trait(it) => (&it.attrs, Some(&it.ident)),
        Item::Type(it) => (&it.attrs, Some(&it.ident)),
        Item::Union(it) => (&it.attrs, Some(&it.ident)),
        Item::Use(it) => (&it.attrs, None),
        _ => (&[], None),
    }
}

fn is_for_tests(attribute: &Attribute) -> bool {
    attribute.path().is_ident("cfg") && attribute.parse_args::<Ident>().is_ok_and(|it| it == "test")
}

fn text(name: &Ident) -> String {
    name.unraw().to_string()
}

impl Module {
    fn read_use(&mut self, tree: &UseTree, mut path: Segments, is_export: bool) {
        let (name, alias) = match tree {
            UseTree::Path(it) => {
                path.push(text(&it.ident));
                return self.read_use(&it.tree, path, is_export);
            }
            UseTree::Group(it) => {
                return it.items.iter().for_each(|it| self.read_use(it, path.clone(), is_export));
            }
            UseTree::Glob(_) => return self.globs.push(path),
            UseTree::Name(it) => (&it.ident, None),
            UseTree::Rename(it) => (&it.ident, Some(text(&it.rename))),
        };
        path.extend((name != "self").then(|| text(name)));
        self.aliases.extend(alias.or(path.last().cloned()).map(|alias| (alias, path.clone())));
        // A trait may be used without being named again.
        if !is_export {
            self.mentioned.insert(path);
        }
    }

    /// A macro's arguments need not be Rust, so any names that `::` joins are taken for a path.
    fn read_tokens(&mut self, tokens: TokenStream) {
        let (mut paths, mut punctuation) = (Vec::<Segments>::new(), String::new());
        for token in tokens {
            let before = std::mem::take(&mut punctuation);
            match (token, paths.last_mut()) {
                (TokenTree::Punct(mark), _) => punctuation = format!("{before}{mark}"),
                (TokenTree::Ident(name), Some(path)) if before == "::" => path.push(text(&name)),
                (TokenTree::Ident(name), _) if before != "." => paths.push(vec![text(&name)]),
                (TokenTree::Group(group), _) => self.read_tokens(group.stream()),
                _ => {}
            }
        }
        self.mentioned.extend(paths);
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.read_use(&item.tree, Vec::new(), !matches!(item.vis, Visibility::Inherited));
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mentioned.insert(path.segments.iter().map(|it| text(&it.ident)).collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.visit_path(&call.path);
        self.read_tokens(call.tokens.clone());
    }
}
