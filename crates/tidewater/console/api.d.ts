export class WrongToken extends Error {}
export const token: { get(): string | null; set(value: string): void; forget(): void };
export function get<Report>(path: string): Promise<Report>;
export function send<Report>(path: string, request: RequestInit): Promise<Report>;
