/** What is false or empty is left out, but for the number 0. */
export type Children = Node | string | number | false | null | undefined | Children[];

export function byId(id: string): HTMLElement;
export function html<Name extends keyof HTMLElementTagNameMap>(
  name: Name,
  attributes: Record<string, string | number | (() => void) | Partial<CSSStyleDeclaration>>,
  ...children: Children[]
): HTMLElementTagNameMap[Name];
export function note(text: string): HTMLElement;
export function whole(number: number): string;
export function count(number: number, noun: string): string;
export function sum(numbers: number[]): number;
export function serviceOf(shard: string): string;
